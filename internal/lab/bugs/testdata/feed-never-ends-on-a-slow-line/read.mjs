// Prints the feed's pages: those of follow or, in the control, pages of 200.
const { Client, loadCredentials } = await import(process.argv[2]);
const client = await Client.connect({ servers: ["10.9.0.1:7100"], credentials: loadCredentials("c/terminals/2.1") });
async function* short() {
  for (let page = {}; ; yield page) page = await client.call({ case: "feed", value: { cursor: page.cursor, limit: 200 } });
}
const patience = setTimeout(() => (console.error("no page, and no error"), process.exit()), 1000 * process.argv[3]);
let got = 0;
for await (const { postings } of process.env.CONTROL ? short() : client.follow()) {
  patience.refresh();
  console.log(JSON.stringify({ postings: postings.map(() => 0) }));
  if ((got += postings.length) === 20000) break;
}
clearTimeout(patience);
client.close();
