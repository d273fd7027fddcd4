// These tests need no cluster. Where there is a server, the test plays it.
import assert from "node:assert/strict";
import dns from "node:dns";
import { test } from "node:test";
import { TLSSocket } from "node:tls";
import { promisify } from "node:util";
import { runInNewContext } from "node:vm";
import { create } from "@bufbuild/protobuf";
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { Connection, encodeRequest } from "../src/connection.js";
import { RestrictionsSchema, type ServerBatch, ServerBatchSchema } from "../src/gen/tollgate/v1/clearing_pb.js";
import { Fate } from "../src/gen/tollgate/v1/types_pb.js";
import { checkConsent, Client, Code, type Config, sameId, State, transfer } from "../src/index.js";
import { lookup } from "../src/names.js";
import { play, self } from "./play.js";

test("checkConsent sees the terms as a server will", () => {
  const { legs } = transfer(4n, 2n, 500n, "EUR");
  for (const text of ['{"member": 2, "number": 1}', '{"member": "2", "number": "1"}', '{"member": "0"}', '{"member": "0x2", "number": " 1"}']) {
    const party = JSON.parse(text);
    assert.equal(checkConsent({}, self, { legs: [{ ...legs[0], signer: party }, legs[1]] })?.code, Code.NOT_PERMITTED, text);
    assert.equal(checkConsent({}, self, { fences: [{ resource: { name: "job" }, token: 1n, holder: party }] })?.code, Code.NOT_PERMITTED, text);
  }
  assert.equal(checkConsent({}, self, { legs: [{ ...legs[0], signer: JSON.parse('{"member": "x"}') }] })?.code, Code.MALFORMED);
  assert.equal(checkConsent({}, self, { legs: [{ ...legs[0], signer: JSON.parse('{"member": "3", "number": "1"}') }] }), undefined);
});

test("an id is the same whether its anchor was given as a string, a number or a bigint", { timeout: 30_000 }, async (t) => {
  const { client } = await play(t);
  for (const account of ["7", 7]) {
    const id = client.newId({ legs: [{ account, amount: -5n, currency: "EUR" }, { account: 8n, amount: 5n, currency: "EUR" }] } as never);
    assert.equal(id.anchor, 7n);
    assert.ok(sameId(id, { ...id, anchor: account } as never));
  }
});

test("a consent's account and token may be strings or numbers, as those of terms may", () => {
  const terms = { ...transfer(4n, 2n, 500n, "EUR"), fences: [{ resource: { name: "job" }, token: 9n }] };
  const check = (account: unknown, token: unknown) =>
    checkConsent({ debits: [{ account, currency: "EUR", atMost: 500n }], fences: [{ resource: { name: "job" }, token }] } as never, self, terms)?.code;
  assert.deepEqual([check("4", "9"), check(4, 9)], [undefined, undefined]);
  assert.deepEqual([check("5", 9n), check(4n, "8"), check(undefined, 9n)], [Code.NOT_PERMITTED, Code.NOT_PERMITTED, Code.MALFORMED]);
});

test("a value that protobuf would take for another is refused", { timeout: 30_000 }, async (t) => {
  const { client } = await play(t);
  const terms = transfer(2n, 1n, 5n, "EUR");
  const fence = { resource: { name: "job" }, token: 1n };
  const refused = { code: Code.MALFORMED, unknown: false };
  for (const slip of [{ fences: fence }, { voters: new Set([self]) }, { voters: self }, { captureWithinMs: "" }, { fences: [{ ...fence, holder: [self] }] }, { fence }, { vote_later: true }]) {
    const slipped = { ...terms, ...slip } as never;
    await assert.rejects(client.pay(client.newId(terms), slipped, t.signal), refused);
    assert.equal(checkConsent({}, { member: 9, number: 9 }, slipped)?.code, Code.MALFORMED);
  }
  for (const body of [
    { case: "setInviters", value: { members: 3 } },
    { case: "put", value: { ...fence, data: new Float64Array(2) } },
    { case: "vote", value: { yes: "false" } },
    { case: "setConfinement", value: { restrictions: { receive_only: true } } },
    { case: "pay", value: { terms: Promise.resolve(terms) } },
  ]) {
    assert.throws(() => encodeRequest(body as never), refused);
  }
  const put = (name: unknown, data: unknown) => encodeRequest({ case: "put", value: { resource: { name }, data } } as never);
  assert.deepEqual(put(7, runInNewContext("Uint8Array.of(1)")), put("7", Uint8Array.of(1)));
});

test("a change of controls does not wait for a closing to be confirmed before it is sent", { timeout: 30_000 }, async (t) => {
  const { client, say, next } = await play(t);
  const answer = (tag: bigint, frozen: boolean) => say({ responses: [{ tag, body: { case: "account", value: { id: 7n, frozen, closing: true, controlsVersion: 1 } } }] });
  const freezing = client.setControls(7n, { frozen: true }, t.signal);
  const read = await next();
  assert.ok(read.body.case === "getAccount" && read.body.value.toChange);
  await answer(read.tag, false);
  const change = await next();
  assert.ok(change.body.case === "setControls" && change.body.value.frozen && change.body.value.closing && change.body.value.replaces === 1);
  await answer(change.tag, true);
  assert.ok((await freezing).frozen);
});

test("what is left out or misspelt is not taken for a search of everything, or for a thaw", { timeout: 30_000 }, async (t) => {
  const { client, say, next } = await play(t);
  const refused = { code: Code.MALFORMED, unknown: false };
  await assert.rejects(client.find(7n, undefined as never, { signal: t.signal }).next(), refused);
  await assert.rejects(client.setControls(7n, { freeze: true } as never, t.signal), refused);
  await assert.rejects(client.setControls(7n, { frozen: null, floor: -5n } as never, t.signal), refused);
  const changing = client.setControls(7n, { floor: -5n }, t.signal);
  const account = { case: "account", value: { id: 7n, frozen: true } } as const;
  await say({ responses: [{ tag: (await next()).tag, body: account }] });
  const change = await next();
  assert.ok(change.body.case === "setControls" && change.body.value.frozen && change.body.value.floor === -5n);
  await say({ responses: [{ tag: change.tag, body: account }] });
  await changing;
});

test("a further voter must consent to the time of an authorisation", () => {
  const terms = { voters: [self], captureWithinMs: 1000 };
  assert.equal(checkConsent({}, self, terms)?.code, Code.NOT_PERMITTED);
  assert.equal(checkConsent({ captureWithinMs: 1000 }, self, terms), undefined);
  assert.equal(checkConsent({}, { member: 3, number: 1 }, terms), undefined);
});

test("a consent whose time is no number allows no authorisation", () => {
  const debits = [{ account: 4n, currency: "EUR", atMost: 500n }];
  const terms = transfer(4n, 2n, 500n, "EUR");
  for (const captureWithinMs of [NaN, JSON.parse('"1h"')]) {
    assert.equal(checkConsent({ debits, captureWithinMs }, self, { ...terms, captureWithinMs: 1000 })?.code, Code.NOT_PERMITTED);
    assert.equal(checkConsent({ captureWithinMs }, self, { voters: [self], captureWithinMs: 1000 })?.code, Code.NOT_PERMITTED);
    assert.equal(checkConsent({ debits, captureWithinMs }, self, terms), undefined);
  }
});

test("a vote and its outcome are for one digest", { timeout: 30_000 }, async (t) => {
  const told: number[] = [];
  const { say, next } = await play(t, { vote: () => true, outcome: ({ digest }) => void told.push(digest[0]), error() {} });
  const id = { proposer: { member: 1, number: 1 }, key: new Uint8Array(16) };
  const answer = (tag: bigint, state: State, digest?: Uint8Array) =>
    say({ responses: [{ tag, body: { case: "payment", value: { id, state, digest } } }] });
  await say({ invitations: [{ id, terms: {}, digest: Uint8Array.of(1), remainingMs: 10_000 }] });
  await answer((await next()).tag, State.PENDING, Uint8Array.of(1));
  const following = await next();

  await say({ invitations: [{ id, terms: transfer(2n, 1n, 5n, "EUR"), digest: Uint8Array.of(2), remainingMs: 10_000 }] });
  const vote = await next();
  assert.ok(vote.body.case === "vote" && !vote.body.value.yes && vote.body.value.digest[0] === 2);
  await answer(vote.tag, State.ABORTED);

  // Had other terms committed, the first invitation must not be told that it has.
  await answer(following.tag, State.COMMITTED, Uint8Array.of(2));
  assert.deepEqual(told, [2]);
});

const [firstDigest, otherDigest] = [Uint8Array.of(1), Uint8Array.of(2)];

// A restore raises the generation in the cluster's time, and an accepted loss does not.
for (const [after, time] of [["a restore", 1n << 48n], ["an accepted loss", 0n]] as const) {
  test(`a pending pay is not told the outcome of other terms after ${after}`, { timeout: 30_000 }, async (t) => {
    const { client, say, next } = await play(t);
    const terms = transfer(2n, 1n, 5n, "EUR");
    const id = client.newId(terms);
    const paying = assert.rejects(client.pay(id, terms), { code: Code.ID_REUSED, unknown: true });
    await say({ responses: [{ tag: (await next()).tag, body: { case: "payment", value: { id, state: State.PENDING, digest: firstDigest } } }] });
    await say({ responses: [{ tag: (await next()).tag, body: { case: "payment", value: { id, state: State.PENDING, digest: otherDigest } } }] });
    await say({ time, responses: [{ tag: (await next()).tag, body: { case: "payment", value: { id, state: State.COMMITTED, digest: otherDigest } } }] });
    const repeat = await next();
    assert.equal(repeat.body.case, "pay");
    await say({ responses: [{ tag: repeat.tag, body: { case: "problem", value: { code: Code.ID_REUSED, fate: Fate.REFUSED } } }] });
    await paying;
  });
}

test("a pending capture is not told of other terms", { timeout: 30_000 }, async (t) => {
  const { client, say, next } = await play(t);
  const id = client.newId({});
  for (const other of [{ state: State.AUTHORISED }, { state: State.COMMITTED, captured: 1n }, { state: State.COMMITTED }]) {
    const capturing = assert.rejects(client.capture(id), { code: Code.ID_REUSED, unknown: true });
    await say({ responses: [{ tag: (await next()).tag, body: { case: "payment", value: { id, state: State.PENDING, digest: firstDigest } } }] });
    await say({ responses: [{ tag: (await next()).tag, body: { case: "payment", value: { id, digest: otherDigest, ...other } } }] });
    await capturing;
  }
});

test("a second response is held to the digest of the first", { timeout: 30_000 }, async (t) => {
  const { client, say, next } = await play(t);
  const id = client.newId({});
  for (const [digest, want] of [[firstDigest, "told"], [otherDigest, Code.ID_REUSED]] as const) {
    const capturing = client.capture(id).then(() => "told", (error) => error.code);
    const { tag } = await next();
    await say({ responses: [{ tag, more: true, body: { case: "payment", value: { id, state: State.PENDING, digest: firstDigest } } }] });
    await say({ responses: [{ tag, body: { case: "payment", value: { id, state: State.COMMITTED, digest } } }] });
    assert.equal(await capturing, want);
  }
});

test("a repeated invitation gets the same vote again", { timeout: 30_000 }, async (t) => {
  let asked = 0;
  const { say, next } = await play(t, { vote: () => ++asked === 1 });
  const id = { proposer: { member: 1, number: 1 }, key: new Uint8Array(16) };
  for (let i = 0; i < 2; i++) {
    await say({ invitations: [{ id, terms: {}, digest: Uint8Array.of(1), remainingMs: 10_000 }] });
    const { tag, body } = await next();
    assert.ok(body.case === "vote" && body.value.yes);
    await say({ responses: [{ tag, body: { case: "payment", value: { id, state: State.COMMITTED } } }] });
  }
  assert.equal(asked, 1);
});

test("a ping has a batch to itself", (t) => {
  const credentials = {} as Config["credentials"];
  const connection = new Connection("127.0.0.1:1", credentials, { generation: 0, credentials }, () => {}, () => {});
  t.after(() => connection.close());
  const { mock } = t.mock.method(TLSSocket.prototype, "write", () => true);
  connection.send(1, Uint8Array.of(1));
  connection.ping();
  connection.send(2, Uint8Array.of(2));
  assert.deepEqual(mock.calls[1].arguments[0], Buffer.alloc(4));
});

test("a lease counts the time for which its machine was suspended before the grant was read", { timeout: 30_000 }, async (t) => {
  const { client, say, next } = await play(t);
  const acquiring = client.acquire({ name: "job" });
  const { tag } = await next();
  const later = Date.now() + 3600_000;
  t.mock.method(Date, "now", () => later); // the monotonic clock stands still meanwhile
  await say({ responses: [{ tag, body: { case: "standing", value: { lease: { token: 1n, validForUs: 60_000_000n } } } }] });
  assert.ok((await acquiring).signal.aborted);
});

test("a holder whose renewal was refused still hears that its lease was ended", { timeout: 30_000 }, async (t) => {
  const { client, say, next } = await play(t);
  const acquiring = client.acquire({ name: "job" });
  const { tag } = await next();
  // The lease's timers are the only ones of over an hour. The test runs them by hand.
  const timers = t.mock.method(globalThis, "setTimeout").mock;
  await say({ responses: [{ tag, body: { case: "standing", value: { lease: { token: 1n, validForUs: 36_000_000_000n } } } }] });
  const lease = await acquiring;
  for (const code of [Code.NOT_PERMITTED, Code.SUSPENDED, Code.STALE_TOKEN]) {
    assert.equal(lease.signal.aborted, false);
    const renewals = timers.calls.filter(({ arguments: [, ms = 0] }) => ms > 3600_000 && ms < 4 * 3600_000);
    assert.equal(renewals.length, 1);
    timers.resetCalls();
    clearTimeout(renewals[0].result);
    renewals[0].arguments[0]();
    const renewal = await next();
    assert.equal(renewal.body.case, "renew");
    await say({ responses: [{ tag: renewal.tag, body: { case: "problem", value: { code, fate: Fate.REFUSED } } }] });
  }
  assert.match(lease.signal.reason.message, /the lease was lost/);
});

test("what is missing or empty is not taken for the lifting of a restriction", { timeout: 30_000 }, async (t) => {
  const { client, say, next } = await play(t);
  const till = { member: 2, number: 7 };
  const refused = { code: Code.MALFORMED, unknown: false };
  const givenUp = AbortSignal.abort(); // so that a call which is let through fails with another code
  for (const members of [undefined, null]) await assert.rejects(client.setInviters(members as never, givenUp), refused);
  for (const slip of [undefined, null, { accounts: [] }, { accounts: [], limit: 5n, currency: "EUR" }, { limit: 0n }, { accounts: undefined }, { suspended: null }]) {
    await assert.rejects(client.confine(till, slip as never, givenUp), refused);
  }
  const read = create(RestrictionsSchema, { receiveOnly: true });
  for (const meant of [{}, { suspended: false }, { receiveOnly: true, accounts: undefined }, read, { ...read, suspended: true }]) {
    const confining = client.confine(till, meant, t.signal);
    for (const call of ["getConfinement", "setConfinement"]) {
      const { tag, body } = await next();
      assert.equal(body.case, call);
      await say({ responses: [{ tag, body: { case: "confinement", value: {} } }] });
    }
    await confining;
  }
});

test("the handler is not asked again, however late a repeat comes", { timeout: 30_000 }, async (t) => {
  let asked = 0;
  const { say, next } = await play(t, { vote: () => ++asked === 1 });
  const timers: (() => void)[] = [];
  t.mock.method(globalThis, "setTimeout", (fire: () => void, ms: number) => {
    if (ms === 10_000) timers.push(fire);
    return { unref() {} };
  });
  const pause = () => timers.splice(0).forEach((fire) => fire()); // on waking, timers run before sockets are read
  const id = { proposer: { member: 1, number: 1 }, key: new Uint8Array(16) };
  const other = { member: 9, number: 9 };
  for (const { digest, asOf, awaited, requests, wantAsked } of [
    { digest: 1, asOf: 1000n, awaited: self, requests: ["vote"], wantAsked: 1 },
    { digest: 1, asOf: 1000n, awaited: other, requests: ["status"], wantAsked: 1 },
    { digest: 1, asOf: 1000n, awaited: undefined, requests: ["status"], wantAsked: 1 },
    { digest: 2, asOf: 1000n, awaited: self, requests: ["status", "vote"], wantAsked: 2 }, // it is late, but no repeat
    { digest: 3, asOf: 100_000n, awaited: self, requests: ["vote"], wantAsked: 3 },
  ]) {
    await say({ time: asOf, invitations: [{ id, terms: {}, digest: Uint8Array.of(digest), remainingMs: 10_000, asOf }] });
    for (const request of requests) {
      const { tag, body } = await next();
      assert.equal(body.case, request);
      const state = request === "status" && awaited ? State.PENDING : State.COMMITTED;
      const detail = { digest: Uint8Array.of(digest), awaitedVoters: awaited ? [awaited] : [] };
      await say({ responses: [{ tag, body: { case: "payment", value: { id, state, detail } } }] });
    }
    assert.equal(asked, wantAsked);
    pause();
  }
});

test("connect gives up by itself, and says why", async (t) => {
  const deadline = new AbortController();
  const timeouts = t.mock.method(AbortSignal, "timeout", () => deadline.signal).mock;
  const hellos = t.mock.method(Connection.prototype, "hello", function (this: Connection) {
    this.close();
  }).mock;
  const connecting = Client.connect({ servers: ["127.0.0.1:1"], credentials: {} as Config["credentials"] });
  (hellos.calls[0].this as { received(batch: ServerBatch): void }).received(create(ServerBatchSchema, {}));
  assert.deepEqual(timeouts.calls[0].arguments, [20_000]);
  deadline.abort();
  await assert.rejects(connecting, { code: Code.UNAVAILABLE, message: /127.0.0.1:1 sent no welcome/ });
});

test("an amount or an account that may not be what was meant is not sent", async (t) => {
  const { client } = await play(t);
  const id = client.newId(transfer(4n, 2n, 1n, "EUR"));
  const refused = { code: Code.MALFORMED, unknown: false };
  for (const amount of JSON.parse('[25.00, "25.00", "25e2", 9007199254740993]')) {
    await assert.rejects(async () => client.pay(id, transfer(4n, 2n, amount, "EUR"), AbortSignal.abort()), refused);
    await assert.rejects(async () => client.call({ case: "vote", value: { id, yes: true, amount } }, AbortSignal.abort()), refused);
  }
  await assert.rejects(async () => client.pay(id, transfer(4n, JSON.parse("9007199254740993"), 1n, "EUR"), AbortSignal.abort()), refused);
});

test("freshId asks for the time after a suspension, and takes no guess for it", { timeout: 30_000 }, async (t) => {
  const { client, say } = await play(t);
  const terms = transfer(2n, 1n, 5n, "EUR");
  await say({ time: 1000n });
  const woken = Date.now() + 3_600_000;
  t.mock.method(Date, "now", () => woken);
  await assert.rejects(client.freshId(terms, AbortSignal.timeout(10)), { code: Code.UNAVAILABLE, unknown: false });

  const leapt = 1n << 50n;
  const made = client.freshId(terms, t.signal);
  t.mock.method(Connection.prototype, "ping", () => setImmediate(say, { time: leapt }));
  await say({ time: 5n, timeIsGuess: true });
  assert.ok((await made).time >= leapt);
});

test("short attempts get the answers of slow look-ups", { timeout: 30_000 }, async (t) => {
  let answer!: (address?: string) => void;
  const resolver = t.mock.method(dns.promises, "lookup", () => new Promise((resolve, reject) => {
    answer = (address) => (address ? resolve([{ address, family: 4 }]) : reject(new Error("the name server has failed")));
  })).mock;
  const attempt = () => promisify(lookup)("db1.test", {});
  const answered = (address?: string) => {
    const found = attempt();
    answer(address);
    return found;
  };
  await assert.rejects(answered(), /has failed/);
  void attempt(); // which is given up
  assert.equal(await answered("192.0.2.1"), "192.0.2.1");
  assert.equal(resolver.callCount(), 2);
  assert.equal(await answered(), "192.0.2.1");
  assert.equal(await answered("192.0.2.2"), "192.0.2.2");
  assert.equal(await attempt(), "192.0.2.2"); // although its own look-up never ends
});

test("a change that may have had effect undoes no later one", { timeout: 30_000 }, async (t) => {
  const { client, say, next } = await play(t);
  const answer = async (body: object) => say({ responses: [{ tag: (await next()).tag, body: body as never }] });
  const lifting = assert.rejects(client.confine({ member: 2, number: 7 }, {}, t.signal), { code: Code.VERSION_CONFLICT, unknown: true });
  await answer({ case: "confinement", value: { version: 4n } });
  await answer({ case: "problem", value: { code: Code.VERSION_CONFLICT, fate: Fate.UNKNOWN } });
  await answer({ case: "confinement", value: { version: 6n } });
  await lifting;
});

test("null takes no whole hold, and pays nothing outright or again", () => {
  const refused = { code: Code.MALFORMED, unknown: false };
  assert.throws(() => encodeRequest({ case: "vote", value: { yes: true, amount: null as never } }), refused);
  for (const time of ["captureWithinMs", "onceWithinMs"]) {
    assert.throws(() => encodeRequest({ case: "pay", value: { terms: { ...transfer(7n, 8n, 1n, "EUR"), [time]: null } } }), refused);
  }
});

test("a waiter keeps to the lock that it asked for", { timeout: 30_000 }, async (t) => {
  const { client, say, next } = await play(t);
  const resource = { account: 7n };
  client.acquire(resource, { ttlMs: 60_000, signal: t.signal }).catch(() => {});
  const { tag } = await next();
  resource.account = 8n;
  await say({ responses: [{ tag, body: { case: "standing", value: { position: 1 } } }] });
  const { body } = await next();
  assert.equal(body.case === "await" && body.value.resource?.account, 7n);
});

test("a further capture goes on after an attempt of its read was lost", { timeout: 30_000 }, async (t) => {
  const { client, say, next } = await play(t);
  const answer = async (body: object) => say({ responses: [{ tag: (await next()).tag, body: body as never }] });
  const legs = [-10n, 9n, 1n].map((amount, i) => ({ account: BigInt(7 + i), amount, currency: "EUR" }));
  const terms = { proposer: self, legs, captureWithinMs: 60_000 };
  const capturing = client.captureMore(client.newId(terms), client.newId(terms), 5n, t.signal);
  await answer({ case: "payment", value: { state: State.AUTHORISED, detail: { terms, undrawn: 10n } } });
  await answer({ case: "problem", value: { code: Code.UNAVAILABLE, fate: Fate.UNKNOWN, fromShard: true } });
  await answer({ case: "problem", value: { code: Code.NOT_FOUND, fate: Fate.REFUSED } });
  await Promise.all([capturing, answer({ case: "payment", value: { state: State.ABORTED } })]);
});

test("payAll encodes only the start of a long list before it lets renewals and votes through", { timeout: 60_000 }, async (t) => {
  const { client } = await play(t);
  const terms = { ...transfer(7n, 8n, 1n, "EUR"), reference: "wages" };
  const proposals = Array.from({ length: 5000 }, () => ({ id: client.newId(terms), terms }));
  const strings = t.mock.method(BinaryWriter.prototype, "string");
  const stop = new AbortController();
  const paying = client.payAll(proposals, stop.signal);
  const encoded = strings.mock.calls.filter((call) => call.arguments[0] === "wages").length;
  stop.abort();
  await paying;
  assert.ok(encoded > 0 && encoded < 1000, `${encoded} were encoded at once`);
});

test("a resource may keep its name in a private field", { timeout: 30_000 }, async (t) => {
  const { client, next } = await play(t);
  class Table {
    #number = 4;
    get name() {
      return `table-${this.#number}`;
    }
  }
  const asking = client.acquire(new Table(), { signal: t.signal });
  const { body } = await Promise.race([next(), asking.then(() => assert.fail("it was granted"))]);
  assert.equal(body.case === "acquire" && body.value.resource?.name, "table-4");
});
