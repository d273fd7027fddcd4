import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { SettlementSchema } from "../src/gen/tollgate/v1/clearing_pb.js";
import { AccountSchema, Code, PostingSchema } from "../src/gen/tollgate/v1/types_pb.js";
import { acquire } from "../src/lease.js";
import { Report } from "../src/report.js";

test("a report places an opening balance by its number, whatever the clocks said", () => {
  const report = new Report(create(SettlementSchema, { period: 1, closedAtUs: 2000n, lastPostings: [5n] }));
  for (const [account, shard, number, postedAtUs] of [[7n, 0, 5n, 3000n], [8n, 0, 6n, 1000n], [9n, 1, 6n, 1000n]] as const) {
    report.list(create(AccountSchema, { id: account, balance: "100" }));
    report.take(create(PostingSchema, { account, shard, number, postedAtUs, act: 1n, amount: 100n, balance: "100" }));
  }
  assert.deepEqual(report.figures().accounts.map(({ closing }) => closing), [100n, 0n, 0n]);
});

test("a misspelt option of a lease is refused before anything is sent", async () => {
  const session = { call: () => assert.fail("it was sent") };
  await assert.rejects(acquire(session as never, { name: "job" }, { ttl: 60_000 } as never), { code: Code.MALFORMED, unknown: false });
});
