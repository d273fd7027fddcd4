// Reads a statement, the feed or a settlement, and prints how many items each page has. The comparison in compare/ times it.
import { Client, loadCredentials } from "../src/index.js";

const [server, folder, what, subject] = process.argv.slice(2);
const client = await Client.connect({ servers: [server], credentials: loadCredentials(folder) });
if (what === "statement") {
  for (let cursor = "", more = true; more; ) {
    const page = await client.statement(BigInt(subject), { cursor });
    ({ cursor, more } = page);
    console.log(page.postings.length);
  }
} else if (what === "feed") {
  for await (const page of client.follow()) {
    console.log(page.postings.length);
    if (!page.more) break;
  }
} else {
  console.log((await client.settlement(Number(subject))).positions.length);
}
client.close();
