// These tests walk every public method, and every part of each argument.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { create, fromBinary } from "@bufbuild/protobuf";
import { TermsSchema } from "../src/gen/tollgate/v1/types_pb.js";
import { checkConsent, Client, Code, formatId, Lease, parseId, reservation, sameId, SettlementSchema, State, TollgateError, transfer } from "../src/index.js";
import { play, self } from "./play.js";

const signal = new AbortController().signal;
const id = (key = 1) => ({ proposer: { ...self }, anchor: 7n, time: 5n, key: new Uint8Array(16).fill(key) });
const resource = () => ({ owner: 2, name: "job" });
const dates = () => ({ from: new Date(1000), until: new Date(2000), signal });
const terms = () => ({
  legs: [{ account: 7n, amount: -5n, currency: "EUR", signer: { member: 3, number: 1 } }, { account: 8n, amount: 5n, currency: "EUR" }],
  voters: [{ member: 4, number: 1 }],
  fences: [{ resource: resource(), token: 3n, holder: { ...self } }],
  voteTimeoutMs: 1000, memo: "rent", reference: "order 1", voteLater: true, captureWithinMs: 1000, onceWithinMs: 1000, refunds: id(2), drawsOn: id(3),
});

/** Sound arguments for each method, with every field that they can have. */
const sound: Record<string, () => unknown[]> = {
  freshTime: () => [signal],
  freshId: () => [terms(), signal],
  newId: () => [terms()],
  call: () => [{ case: "put", value: { resource: resource(), token: 3n, version: 1n, data: Uint8Array.of(1), slot: 1, delete: true } }, signal],
  pay: () => [id(), terms(), signal],
  payAll: () => [[{ id: id(), terms: terms() }], signal, () => {}],
  propose: () => [id(), terms(), signal],
  capture: () => [id(), signal],
  capturePart: () => [id(), 4n, signal],
  captureMore: () => [id(), id(2), 4n, signal],
  raise: () => [id(), id(2), 9n, signal],
  cancel: () => [id(), signal],
  status: () => [id(), signal],
  receipt: () => [id(), signal],
  refunds: () => [id(), signal],
  order: () => [7n, "order 1", signal],
  holds: () => [2, signal],
  account: () => [7n, signal],
  accounts: () => [2, signal],
  find: () => [7n, "order 1", dates()],
  lookUp: () => ["order 1", dates()],
  statement: () => [7n, { ...dates(), cursor: "c", limit: 5 }],
  follow: () => ["c", signal],
  followWithTerms: () => ["c", signal],
  periods: () => [signal],
  settlement: () => [1, signal],
  settledPostings: () => [1, signal],
  report: () => [1, signal],
  checkSettlement: () => [{ period: 1, positions: [{ member: 2, currency: "EUR", net: "0" }] }, signal],
  inviters: () => [signal],
  setInviters: () => [[2, 3], signal],
  liftInviters: () => [signal],
  confinement: () => [{ member: 2, number: 7 }, signal],
  confine: () => [{ member: 2, number: 7 }, { suspended: true, receiveOnly: false, accounts: [7n], limit: 5n, dailyLimit: 9n, currency: "EUR" }, signal],
  requirement: () => [2, signal],
  require: () => [2, { voter: { member: 4, number: 1 }, fees: [{ currency: "EUR", account: 9n, fixed: 1n, basisPoints: 5 }] }, signal],
  setDailyLimit: () => [7n, 5n, signal],
  setControls: () => [7n, { frozen: true, closing: false, floor: -5n }, signal],
  guard: () => [7n, signal],
  unguard: () => [7n, signal],
  screen: () => [7n, signal],
  unscreen: () => [7n, signal],
  acquire: () => [resource(), { ttlMs: 60_000, try: false, signal, queued() {} }],
  get: () => [resource(), signal],
  getSlot: () => [resource(), 1, signal],
  inspect: () => [resource(), signal],
  watch: () => [resource(), signal],
  declarePool: () => [resource(), { slots: 2, sharedWith: [3], maxHoldMs: 1000 }, signal],
  deletePool: () => [resource(), signal],
  "lease.put": () => [1n, Uint8Array.of(1), signal],
  "lease.putSlot": () => [1n, Uint8Array.of(1), signal],
  "lease.delete": () => [1n, signal],
  "lease.deleteSlot": () => [1n, signal],
  "lease.release": () => [signal],
};

/** What may be undefined, apart from a signal or a handler. */
const leftOut = /^(holds|accounts|requirement|follow|followWithTerms)\.0$|^(find\.2|lookUp\.1|statement\.1|acquire\.1)(\.|$)|\.(memo|reference|voteTimeoutMs|holder)$/;

const postings = { case: "postings", value: { postings: [{ account: 7n, balance: "0" }] } };
const answers: Record<string, object> = {
  status: { case: "payment", value: { id: id(2), state: State.AUTHORISED, detail: { undrawn: 5n, terms: { ...transfer(7n, 8n, 5n, "EUR"), captureWithinMs: 1000 } } } },
  acquire: { case: "standing", value: { position: 1 } },
  await: { case: "standing", value: { lease: { token: 3n, validForUs: 600_000_000n } } },
  feed: postings,
  statement: postings,
  getSettlement: { case: "settlement", value: { period: 1 } },
  listAccounts: { case: "accounts", value: {} },
  listHolds: { case: "holds", value: {} },
  getRefunds: { case: "refunds", value: {} },
  getAccount: { case: "account", value: {} },
  getInviters: { case: "inviters", value: {} },
  getConfinement: { case: "confinement", value: {} },
  getRequirement: { case: "requirement", value: {} },
  inspect: { case: "resource", value: {} },
  renew: { case: "lease", value: { validForUs: 600_000_000n } },
};

/** Returns a function that calls a method, lets `after` run, and answers all that is sent until the call ends. */
async function walker(t: TestContext) {
  const { client, say, next, unread } = await play(t);
  const perform = async (method: string, given: unknown[], after = () => {}) => {
    await say({ time: 1000n });
    const [target, name] = method.startsWith("lease.") ? [lease, method.slice("lease.".length)] : [client, method];
    const invoke = async () => {
      const result = (target as any)[name](...given);
      after();
      const value = await (result.next?.() ?? result);
      if (method === "payAll" && value[0] instanceof Error) throw value[0];
      return value;
    };
    let ended: { value?: any; error?: unknown } | undefined;
    invoke().then((value) => (ended = { value }), (error) => (ended = { error }));
    const sent = [];
    while (!ended || unread() > 0) {
      if (unread() === 0) {
        await turn();
        continue;
      }
      const { tag, body } = await next();
      if (body.case !== "renew") sent.push({ ...body, value: { ...body.value, ticket: 0n, serial: 0n } });
      await say({ responses: [{ tag, body: (answers[body.case!] ?? { case: "payment", value: { state: State.ABORTED } }) as never }] });
    }
    return { sent, ...ended };
  };
  let lease: Lease | undefined;
  lease = (await perform("acquire", [resource()])).value;
  return { client, perform };
}

const isData = (value: unknown): value is Record<string, unknown> => Array.isArray(value) || (value as object)?.constructor === Object;

/** Every argument, and every field and item inside one. */
function pathsIn(value: unknown): string[][] {
  if (!isData(value)) return [];
  return Object.entries(value).flatMap(([key, inner]) => [[key], ...pathsIn(inner).map((path) => [key, ...path])]);
}

const spoilers: Record<string, (value: any) => unknown> = {
  null: () => null,
  undefined: () => undefined,
  "a promise": (value) => Promise.resolve(value),
  "a thenable": (value) => Object.create({ then: (resolve: Function) => resolve(value) }),
  "a Map": () => new Map(),
  NaN: () => NaN,
  "an unknown name": (value) => (isData(value) && !Array.isArray(value) ? { ...value, mispelt: 1 } : [{ mispelt: 1 }]),
};

/** Yields the arguments with one part spoilt, for each part and each way. */
function* spoilt(method: string, make: () => unknown[], meant = leftOut) {
  for (const path of pathsIn(make())) {
    for (const [way, spoil] of Object.entries(spoilers)) {
      const given = make();
      const holder = path.slice(0, -1).reduce((outer: any, key) => outer[key], given);
      const [key, where] = [path.at(-1)!, `${method}.${path.join(".")}`];
      const needless = holder[key] === signal || typeof holder[key] === "function" || meant.test(where);
      const allowed = (way === "undefined" && needless) || (way === "null" && where === "setDailyLimit.1");
      holder[key] = spoil(holder[key]);
      yield { given, allowed, what: `${where} is ${way}` };
    }
  }
}

const isMalformed = (error: unknown) => error instanceof TollgateError && error.code === Code.MALFORMED && !error.unknown;

function scribble(value: any): void {
  if (value instanceof Date) value.setTime(9000);
  if (value instanceof Uint8Array) value.fill(9);
  if (!isData(value)) return;
  for (const [key, inner] of Object.entries(value)) {
    scribble(inner);
    if (typeof inner === "boolean") value[key] = !inner;
    else if (["bigint", "number", "string"].includes(typeof inner)) value[key] = (inner as any) + (typeof inner === "bigint" ? 1n : 1);
  }
}

test("the walk has every method", () => {
  const methodsOf = (prototype: object) => Object.entries(Object.getOwnPropertyDescriptors(prototype)).flatMap(([name, { value }]) => (value && name !== "constructor" ? [name] : []));
  const all = [...methodsOf(Client.prototype), ...methodsOf(Lease.prototype).map((name) => `lease.${name}`)];
  assert.deepEqual(all.sort(), [...Object.keys(sound), "close"].sort());
});

for (const [method, make] of Object.entries(sound)) {
  test(`${method} refuses each slip, and sends nothing`, { timeout: 60_000 }, async (t) => {
    const { perform } = await walker(t);
    for (const { given, allowed, what } of spoilt(method, make)) {
      const { sent, error } = await perform(method, given);
      if (allowed) assert.equal(error, undefined, what);
      else assert.ok(isMalformed(error) && sent.length === 0, `${what}: ${sent.length} sent, and then ${error}`);
    }
    if (method !== "newId") assert.ok(isMalformed((await perform(method, [...make(), signal])).error), "an argument too many");
  });

  test(`${method} goes by its arguments as they were`, { timeout: 60_000 }, async (t) => {
    const { perform } = await walker(t);
    const given = make();
    const [kept, changed] = [await perform(method, make()), await perform(method, given, () => scribble(given))];
    assert.deepEqual([kept.error, changed.error], [undefined, undefined]);
    assert.deepEqual(changed.sent, kept.sent);
    assert.equal(changed.value?.anchor, kept.value?.anchor); // freshId sends no request
  });
}

test("connect refuses each slip", async () => {
  const pem = Buffer.from("none");
  const make = () => [{ servers: ["127.0.0.1:1"], onlyThese: true, forMember: true, credentials: { ca: pem, cert: pem, key: pem }, vote() {}, consent() {}, outcome() {}, preview() {}, error() {} }];
  for (const { given, allowed, what } of spoilt("connect", make, /onlyThese|forMember/)) {
    if (!allowed) await assert.rejects(Client.connect(given[0] as never, AbortSignal.abort()), isMalformed, what);
  }
});

test("a client keeps the handlers that it was given, and calls them on the caller's object", { timeout: 30_000 }, async (t) => {
  class Till {
    open = true;
    vote() {
      return this.open;
    }
  }
  const config = new Till();
  const { say, next } = await play(t, config);
  config.vote = () => false;
  await say({ invitations: [{ id: id(), terms: {}, digest: Uint8Array.of(1), remainingMs: 10_000 }] });
  const { body } = await next();
  assert.ok(body.case === "vote" && body.value.yes);
});

test("the functions that make terms and write ids refuse each slip", () => {
  const functions: [Function, () => unknown[]][] = [
    [transfer, () => [7n, 8n, 5n, "EUR"]],
    [reservation, () => [7n, 5n, "EUR", 1000]],
    [formatId, () => [id()]],
    [sameId, () => [id(), id()]],
    [parseId, () => [formatId(id() as never)]],
  ];
  for (const [call, make] of functions) {
    call(...make());
    for (const { given, what } of spoilt(call.name, make)) assert.throws(() => call(...given), isMalformed, what);
  }
  assert.throws(() => transfer(7n, 8n, -5n, "EUR"), { code: Code.BAD_AMOUNT, unknown: false });
  assert.throws(() => reservation(7n, -5n, "EUR", 1000), { code: Code.BAD_AMOUNT, unknown: false });
});

test("checkConsent passes no terms when it cannot tell whose yes it is", () => {
  for (const { given, what } of spoilt("checkConsent", () => [{ member: 3, number: 1 }])) assert.ok(isMalformed(checkConsent({}, given[0] as never, terms())), what);
});

test("what is missing is not taken for a whole member, or for no refund", { timeout: 30_000 }, async (t) => {
  const { perform } = await walker(t);
  for (const [method, ...given] of [["confine", { member: 2 }, {}], ["require", 2, { voter: {} }], ["require", 2, { voter: { member: 0 } }], ["pay", id(), { ...terms(), refunds: {} }], ["require", 2, new (class Tariff {})()]]) {
    assert.ok(isMalformed((await perform(method as string, given)).error), method as string);
  }
});

test("what the cluster said can be given back, with fields that only it knows", { timeout: 30_000 }, async (t) => {
  const { perform } = await walker(t);
  const read = fromBinary(TermsSchema, Uint8Array.of(0xf8, 0x07, 0x01));
  const { sent } = await perform("pay", [id(), { ...read, ...transfer(7n, 8n, 5n, "EUR") }]);
  assert.deepEqual((sent[0].value as any).terms.$unknown, read.$unknown);
  assert.equal((await perform("checkSettlement", [create(SettlementSchema, { period: 1, lastPostings: [1n], positions: [{ net: "0" }] })])).error, undefined);
});

test("a fence that its holder changes leaves the lease alone", { timeout: 30_000 }, async (t) => {
  const { perform } = await walker(t);
  const lease: Lease = (await perform("acquire", [resource()])).value;
  lease.fence.resource.name = "other";
  assert.equal(lease.fence.resource.name, "job");
});
