// What keeps a lease, and what gives it back. The test plays the server.
import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test, type TestContext } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { Code, type Payment, State, type TollgateError, transfer } from "../src/index.js";
import { play } from "./play.js";

const job = { name: "job" };
const limit = { timeout: 30_000 };
const released = { case: "released", value: {} } as const;
const grant = (validForUs: bigint) => ({ case: "standing", value: { lease: { token: 5n, validForUs } } }) as const;
const queued = { case: "standing", value: { position: 1 } } as const;

async function server(t: TestContext) {
  const played = await play(t);
  const answer = async (kind: string, body: object) => {
    const request = await played.next();
    assert.equal(request.body.case, kind);
    await played.say({ responses: [{ tag: request.tag, body: body as never }] });
    return request.body.value as { token: bigint; ticket: bigint };
  };
  const hold = async (validForUs = 600_000_000n) => (await Promise.all([played.client.acquire(job), answer("acquire", grant(validForUs))]))[0];
  return { ...played, answer, hold };
}

/** Stops both clocks and the timers. The result moves them on. */
function stopTime(t: TestContext) {
  let now = performance.now();
  const wall = Date.now() - now;
  const timers = new Set<{ at: number; fire(): void; unref(): unknown }>();
  const clear = clearTimeout;
  t.mock.method(performance, "now", () => now);
  t.mock.method(Date, "now", () => wall + now);
  t.mock.method(globalThis, "clearTimeout", (timer: never) => timers.delete(timer) || clear(timer));
  t.mock.method(globalThis, "setTimeout", (fire: Function, ms: number, ...given: unknown[]) => {
    const timer = { at: now + ms, fire: () => fire(...given), unref: () => timer };
    timers.add(timer);
    return timer;
  });
  return async (ms: number) => {
    now += ms;
    for (const timer of [...timers].filter(({ at }) => at <= now)) if (timers.delete(timer)) timer.fire();
    await turn();
  };
}

test("a lease of 40 days is held, until it runs out", limit, async (t) => {
  const { hold, unread } = await server(t);
  const pass = stopTime(t);
  const timers = (setTimeout as unknown as { mock: { calls: { arguments: [unknown, number] }[] } }).mock;
  const dayMs = 24 * 3600_000;
  const lease = await hold(BigInt(40 * dayMs) * 1000n);
  let ended = false;
  lease.signal.addEventListener("abort", () => (ended = true));
  await pass(1000);
  assert.equal(unread(), 0);
  for (let hour = 0; hour < 41 * 24; hour++) {
    if (hour < 39 * 24) assert.equal(ended, false, `after ${hour} hours`);
    await pass(3600_000);
  }
  assert.equal(ended, true);
  assert.deepEqual(timers.calls.map((call) => call.arguments[1]).filter((ms) => ms >= 2 ** 31), [], "Node would fire these at once");
});

test("a voter that has 40 days to think is not told to stop", limit, async (t) => {
  const asked: AbortSignal[] = [];
  const { say } = await play(t, { vote: (_, signal) => new Promise<boolean>(() => asked.push(signal)) });
  const id = { proposer: { member: 3, number: 1 }, anchor: 1n, time: 1n, key: new Uint8Array(16) };
  await say({ invitations: [{ id, terms: transfer(1n, 2n, 5n, "EUR"), digest: new Uint8Array(32), remainingMs: 40 * 24 * 3600_000 }] });
  await new Promise((resolve) => setTimeout(resolve, 5)); // which comes after any timer of 1 ms that was set before
  assert.deepEqual(asked.map(({ aborted }) => aborted), [false]);
});

for (const tripMs of [50, 300, 450, 700]) {
  test(`a lease of a second is kept when each answer takes ${tripMs} ms`, limit, async (t) => {
    const { client, say, next, unread } = await server(t);
    const pass = stopTime(t);
    const acquiring = client.acquire(job, { ttlMs: 1000 });
    const owed: { at: number; tag: bigint; body: object }[] = [];
    let requests = 0;
    for (let ms = 0; ms < 10_000; ms += 10) {
      for (; unread() > 0; requests++) {
        const { tag, body } = await next();
        owed.push({ at: ms + tripMs, tag, body: body.case === "acquire" ? grant(1_000_000n) : { case: "lease", value: { validForUs: 1_000_000n } } });
      }
      await pass(10);
      await say({ responses: owed.filter(({ at }) => at === ms + 10).map(({ tag, body }) => ({ tag, body: body as never })) });
    }
    assert.equal((await acquiring).signal.aborted, false);
    assert.ok(requests <= 51, `it made ${requests} requests`);
    await Promise.all([client.close(), pass(1000)]);
  });
}

test("a slow grant is lost from the start if its renewal is refused", limit, async (t) => {
  const { client, answer } = await server(t);
  const pass = stopTime(t);
  const acquiring = client.acquire(job, { ttlMs: 1000 });
  await pass(400);
  await answer("acquire", grant(1_000_000n));
  await answer("renew", { case: "problem", value: { code: Code.STALE_TOKEN, fate: 1 } });
  assert.match((await acquiring).signal.reason.message, /the lease was lost/);
});

test("a release is not cancelled by its lease's signal, or by one that has aborted", limit, async (t) => {
  const { answer, hold } = await server(t);
  for (const signalOf of [(own: AbortSignal) => own, (own: AbortSignal) => AbortSignal.any([own, t.signal]), () => AbortSignal.abort()]) {
    const lease = await hold();
    const [, sent] = await Promise.all([lease.release(signalOf(lease.signal)), answer("release", released)]);
    assert.equal(sent.token, 5n);
  }
});

test("a waiter whose handler throws is withdrawn", limit, async (t) => {
  const { client, answer } = await server(t);
  const failed = assert.rejects(client.acquire(job, { queued: () => assert.fail("its own bug") }), /its own bug/);
  const asked = await answer("acquire", queued);
  assert.equal((await answer("release", released)).ticket, asked.ticket);
  await failed;
});

test("close ends every call at once, and waits while leases and places are given back", limit, async (t) => {
  const { client, answer, hold, next } = await server(t);
  const lease = await hold();
  const waiting = assert.rejects(client.acquire({ name: "other" }), /the client is closed/);
  const { ticket } = await answer("acquire", queued);
  const reading = assert.rejects(client.account(7n), /the client is closed/);
  await next();
  await next();
  let closed = false;
  const closing = client.close().then(() => (closed = true));
  assert.ok(lease.signal.aborted);
  await Promise.all([waiting, reading, assert.rejects(client.account(7n), { code: Code.UNAVAILABLE, unknown: false })]);
  assert.equal((await answer("release", released)).token, 5n);
  assert.equal(closed, false);
  assert.equal((await answer("release", released)).ticket, ticket);
  await closing;
});

test("calls that share a signal share one listener, and all end when it aborts", limit, async (t) => {
  const { client } = await server(t);
  const [stop, terms] = [new AbortController(), transfer(7n, 8n, 1n, "EUR")];
  const calls = Array.from({ length: 100 }, (_, i) => (i % 2 ? client.account(7n, stop.signal) : client.pay(client.newId(terms), terms, stop.signal)));
  assert.equal(getEventListeners(stop.signal, "abort").length, 1);
  stop.abort();
  assert.ok((await Promise.allSettled(calls)).every(({ status }) => status === "rejected"));
  assert.equal(getEventListeners(stop.signal, "abort").length, 0);
});

test("a burst of calls is sent in order over several turns, and a release does not wait for it", limit, async (t) => {
  const { client, hold, next, unread } = await server(t);
  const lease = await hold();
  for (let account = 0n; account < 3000n; account++) client.account(account).catch(() => {});
  lease.release().catch(() => {});
  assert.ok(unread() < 1000, `${unread()} were encoded at once`);
  const sent = [];
  while (sent.length <= 3000) sent.push((await next()).body);
  assert.ok(sent.findIndex((body) => body.case === "release") < 1000);
  assert.deepEqual(sent.flatMap((body) => (body.case === "getAccount" ? [Number(body.value.account)] : [])), [...Array(3000).keys()]);
});

test("payAll sends nothing of a list whose copy would lose a lease", limit, async (t) => {
  const { client, hold, unread } = await server(t);
  const pass = stopTime(t);
  const lease = await hold(2_000_000n);
  const terms = transfer(7n, 8n, 1n, "EUR");
  const now = performance.now();
  let copyingMs = 0;
  const slow = {
    id: client.newId(terms),
    get terms() {
      copyingMs += 0.1;
      return terms;
    },
  };
  t.mock.method(performance, "now", () => now + copyingMs);
  const results = (await client.payAll(Array(30_000).fill(slow))) as TollgateError[];
  assert.equal(results.filter(({ code, unknown }) => code === Code.TOO_LARGE && !unknown).length, 30_000);
  assert.deepEqual([unread(), lease.signal.aborted], [0, false]);
  await Promise.all([client.close(), pass(5000)]);
});

// These two answer hundreds of calls, one at a time. If time passed, a busy machine would make them a server that is too slow, and the client would leave.
test("payAll sends the terms as they were at the call", { timeout: 60_000 }, async (t) => {
  const { client, say, next } = await server(t);
  stopTime(t);
  const terms = transfer(7n, 8n, 1n, "EUR");
  const paying = client.payAll(Array.from({ length: 600 }, () => ({ id: client.newId(terms), terms })), t.signal);
  terms.legs[1].amount = 5n;
  for (let i = 0; i < 600; i++) {
    const { tag, body } = await next();
    assert.equal(body.case === "pay" && body.value.terms?.legs[1].amount, 1n);
    await say({ responses: [{ tag, body: { case: "payment", value: { state: State.ABORTED } } }] });
  }
  await paying;
});

test("payAll sends proposals of many kinds as pay does", limit, async (t) => {
  const { client, say, next } = await server(t);
  stopTime(t);
  let seed = 1;
  const below = (n: number) => (seed = (seed * 48271) % 2147483647) % n;
  class Voter {
    member = 1 + below(9);
  }
  const proposals = Array.from({ length: 2500 }, (_, i) => {
    const terms = {
      ...transfer(7n, 8n, BigInt(1 + i), "EUR"),
      ...[{}, { memo: `line ${i}` }, { reference: `${i}` }, { voteLater: true }][below(4)],
      ...[{}, { refunds: client.newId({}) }][below(2)],
      voters: Array.from({ length: below(4) }, () => (below(9) ? { member: 1 + below(9) } : new Voter())),
    };
    return { id: client.newId(terms), terms };
  });
  const sentBy = async (paying: Promise<unknown[]>) => {
    const sent = [];
    while (sent.length < proposals.length) {
      const { tag, body } = await next();
      sent.push(body);
      await say({ responses: [{ tag, body: { case: "payment", value: { state: State.ABORTED } } }] });
    }
    assert.ok((await paying).every((result) => (result as Payment).state === State.ABORTED));
    return sent;
  };
  const singly = await sentBy(Promise.all(proposals.map(({ id, terms }) => client.pay(id, terms))));
  const together = client.payAll(proposals);
  for (const { id, terms } of proposals) {
    id.key.fill(0);
    terms.voters.forEach((voter) => voter.member++);
  }
  assert.deepEqual(await sentBy(together), singly);
});

test("payAll refuses the name __proto__, as JSON.parse can give it", limit, async (t) => {
  const { client } = await server(t);
  const terms = transfer(7n, 8n, 1n, "EUR");
  const odd = { ...terms, ...JSON.parse('{"__proto__": {"memo": "hidden"}}') };
  const [result] = await client.payAll([{ id: client.newId(terms), terms: odd }], AbortSignal.timeout(20_000));
  assert.equal((result as TollgateError).code, Code.MALFORMED);
});

test("every new id has a key of its own, which later ids leave as it is", limit, async (t) => {
  const { client } = await server(t);
  const ids = Array.from({ length: 2000 }, () => client.newId({}));
  const halves = ids.flatMap(({ key }) => [key.subarray(0, 8), key.subarray(8)]).map((half) => Buffer.from(half).toString("hex"));
  assert.equal(new Set(halves).size, 2 * ids.length);
});
