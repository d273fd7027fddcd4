import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { SettlementSchema } from "../src/gen/tollgate/v1/clearing_pb.js";
import { AccountSchema, Code, PostingSchema } from "../src/gen/tollgate/v1/types_pb.js";
import { Report } from "../src/report.js";
import { play } from "./play.js";

test("a report places an opening balance by its number, whatever the clocks said", () => {
  const report = new Report(create(SettlementSchema, { period: 1, closedAtUs: 2000n, lastPostings: [5n] }));
  for (const [account, shard, number, postedAtUs] of [[7n, 0, 5n, 3000n], [8n, 0, 6n, 1000n], [9n, 1, 6n, 1000n]] as const) {
    report.list(create(AccountSchema, { id: account, balance: "100" }));
    report.take(create(PostingSchema, { account, shard, number, postedAtUs, act: 1n, amount: 100n, balance: "100" }));
  }
  assert.deepEqual(report.figures().accounts.map(({ closing }) => closing), [100n, 0n, 0n]);
});

test("a misspelt option of a lease is refused before anything is sent", async (t) => {
  const { client, unread } = await play(t);
  await assert.rejects(client.acquire({ name: "job" }, { ttl: 60_000 } as never), { code: Code.MALFORMED, unknown: false });
  assert.equal(unread(), 0);
});

test("restrictions that were read can be sent back, but emptying one does not lift it", { timeout: 30_000 }, async (t) => {
  const { client, say, next, unread } = await play(t);
  const till = { member: 2, number: 7 };
  const answer = async (restrictions: object) => say({ responses: [{ tag: (await next()).tag, body: { case: "confinement", value: structuredClone({ restrictions }) } }] });
  const read = async (restrictions: object) => (await Promise.all([client.confinement(till), answer(restrictions)]))[0].restrictions!;
  const tight = { accounts: [7n], limit: 5n, dailyLimit: 9n, currency: "EUR" };
  const [before, present, emptied] = [await read({}), await read(tight), await read(tight)];
  emptied.accounts.pop();
  for (const slip of [{ ...present, accounts: [] }, { ...present, limit: 0n }, { ...present, dailyLimit: 0n }, emptied]) {
    await Promise.all([assert.rejects(client.confine(till, slip), { code: Code.MALFORMED, unknown: false }), answer(tight)]);
    assert.equal(unread(), 0);
  }
  for (const meant of [before, { ...present, suspended: true }, { ...present, accounts: [], receiveOnly: true }]) {
    const confining = client.confine(till, meant);
    await answer(tight);
    await answer({});
    await confining;
  }
});
