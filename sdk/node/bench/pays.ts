// Makes simple transfers for a second, singly or in bulk, and prints the rate. The comparison in compare/ runs it.
import { Client, State, TollgateError, loadCredentials, transfer } from "../src/index.js";

const [server, folder, ...numbers] = process.argv.slice(2);
const [firstPayer, payers, payees, callers, each] = numbers.map(Number);
const client = await Client.connect({ servers: [server], credentials: loadCredentials(folder) });

function proposal() {
  const among = (first: number, count: number) => BigInt(first + Math.floor(Math.random() * count));
  const terms = transfer(among(firstPayer, payers), among(1, payees), 1n, "EUR");
  return { id: client.newId(terms), terms };
}

async function call() {
  const proposals = Array.from({ length: each }, proposal);
  const results = each === 1 ? [await client.pay(proposals[0].id, proposals[0].terms)] : await client.payAll(proposals);
  for (const result of results) {
    if (result instanceof TollgateError) throw result;
    if (result.state !== State.COMMITTED) throw new Error("a payment did not commit");
  }
}

async function run(ms: number) {
  const began = performance.now();
  const cpu = process.cpuUsage();
  const waits: number[] = [];
  async function caller() {
    for (let asked = began; asked < began + ms; asked = performance.now()) {
      await call();
      waits.push(performance.now() - asked);
    }
  }
  await Promise.all(Array.from({ length: callers }, caller));
  const { user, system } = process.cpuUsage(cpu);
  const made = waits.length * each;
  const wait = (share: number) => waits[Math.floor(waits.length * share)].toFixed(1).padStart(6);
  waits.sort((a, b) => a - b);
  const rate = ((1000 * made) / (performance.now() - began)).toFixed(0).padStart(8);
  return `${rate}/s, p50 ${wait(0.5)} ms, p99 ${wait(0.99)} ms, CPU of the client ${((user + system) / made).toFixed(1)} us`;
}

await run(500); // so that the code is compiled
process.stdout.write(await run(1000));
await client.close();
