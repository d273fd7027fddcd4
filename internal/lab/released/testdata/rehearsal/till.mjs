// This till uses the first release's Node client. Each run repeats the earlier runs' payments, and makes 20 more.
import assert from "node:assert";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { Client, State, formatId, loadCredentials, parseId, transfer } from "../sdk/node/dist/src/index.js";

const connect = (name, more) => Client.connect({ servers: ["127.0.0.1:7100"], credentials: loadCredentials(`${process.argv[2]}/terminals/${name}`), ...more });
const [payer, voter] = [await connect("1.1"), await connect("2.1", { vote: () => true })];
const terms = { ...transfer(1n, 11n, 1n, "EUR"), voters: [{ member: 2, number: 1 }] };
const ids = existsSync("node.json") ? JSON.parse(readFileSync("node.json")) : [];
ids.push(...Array.from({ length: 20 }, () => formatId(payer.newId(terms))));
for (const id of ids) assert.equal((await payer.pay(parseId(id), terms, AbortSignal.timeout(15_000))).state, State.COMMITTED);
writeFileSync("node.json", JSON.stringify(ids));
console.log(`Node: ${ids.length} payments are committed`);
payer.close();
voter.close();
