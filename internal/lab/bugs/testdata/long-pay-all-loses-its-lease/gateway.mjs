import { setTimeout as sleep } from "node:timers/promises";
const { Client, loadCredentials, transfer } = await import(process.argv[2]);
const client = await Client.connect({ servers: ["127.0.0.1:7100"], credentials: loadCredentials("c/terminals/1.1") });
const terms = transfer(1n, 2n, 1n, "EUR");
const proposals = Array.from({ length: process.env.CONTROL ? 1000 : 500_000 }, () => ({ id: client.newId(terms), terms }));
const lease = await client.acquire({ name: "nightly-run" }, { ttlMs: 2000 });
client.payAll(proposals);
await sleep(100);
process.exit(lease.signal.aborted ? 3 : 0);
