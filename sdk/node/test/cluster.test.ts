// These tests need a cluster. node_test.go starts one, and says where it is.
import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { sign, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { request } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { mock, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { TLSSocket } from "node:tls";
import { promisify } from "node:util";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { Connection, type Met } from "../src/connection.js";
import type { Withdrawals } from "../src/gen/tollgate/v1/clearing_pb.js";
import { withWithdrawals } from "../src/withdrawals.js";
import { Client, Code, type Config, type Consent, formatId, loadCredentials, parseId, type Payment, RequestSchema, sameId, State, type TermsInit, transfer } from "../src/index.js";
import { formatReceipt, parseReceipt, type Receipt, ReceiptStatementSchema, reservation, TollgateError, verifyReceipt } from "../src/index.js";

const cluster: { id: string; binary: string; dir: string; foreign: string; servers: string[]; pids: number[] } = JSON.parse(process.env.TEST_CLUSTER!);

// Member 1 owns account 1, which opens with 1,000,000. Member 2 owns account 2.
const customer = { member: 1, number: 1 };
const ownPayment = transfer(1n, 2n, 1n, "EUR");
const yearMs = 365 * 24 * 3600_000;

const upTo = (atMost: bigint) => ({ debits: [{ account: 1n, currency: "EUR", atMost }] });

function charge(amount: bigint) {
  const { legs } = transfer(1n, 2n, amount, "EUR");
  return { legs: [{ ...legs[0], signer: customer }, legs[1]] };
}

async function connect(t: TestContext, terminal: string, config: Partial<Config> = {}): Promise<Client> {
  const credentials = loadCredentials(join(cluster.dir, "terminals", terminal));
  const client = await Client.connect({ servers: cluster.servers, credentials, ...config });
  t.after(() => client.close());
  return client;
}

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const found = [];
  for await (const item of items) found.push(item);
  return found;
}

function deferred<T>() {
  let resolve!: (value: T) => void;
  return { promise: new Promise<T>((r) => (resolve = r)), resolve };
}

/** Returns a function that lists the requests which clients have sent since. */
function watchRequests(t: TestContext) {
  const { mock } = t.mock.method(Connection.prototype, "send");
  return () => mock.calls.map((call) => fromBinary(RequestSchema, call.arguments[1]).body);
}

/** Freezes the client's server until the test ends, or the result is called. */
async function freezeServerOf(t: TestContext, client: Client): Promise<() => void> {
  const pid = cluster.pids[client.server - 1];
  process.kill(pid, "SIGSTOP");
  const thaw = () => void process.kill(pid, "SIGCONT");
  t.after(thaw);
  // The signal takes effect a moment later, and on a busy machine a whole payment fits in that moment.
  while (!isStopped(pid)) await sleep(1, undefined, { signal: t.signal });
  return thaw;
}

function isStopped(pid: number): boolean {
  if (process.platform !== "linux") return execFileSync("ps", ["-o", "stat=", "-p", String(pid)], { encoding: "utf8" }).trim().startsWith("T");
  return readdirSync(`/proc/${pid}/task`).every((thread) => readFileSync(`/proc/${pid}/task/${thread}/stat`, "utf8").includes(") T "));
}

async function describe(address: string): Promise<{ term: string; leader: number; metrics: Record<string, string> }> {
  const options = { ...loadCredentials(join(cluster.dir, "operator")), method: "POST", servername: "tollgate", agent: false };
  const [response] = await once(request(`https://${address}/tollgate.v1.Operator/Describe`, options).end("{}"), "response");
  return json(response) as ReturnType<typeof describe>;
}

const metricAt = async (address: string, name: string) => Number((await describe(address)).metrics[name]);

/** Waits until the cluster has one standby, apart from this client's own server, and returns the number of its server. */
async function awaitStandby(t: TestContext, client: Client): Promise<number> {
  for (;;) {
    const counts = await Promise.all(cluster.servers.map((address) => metricAt(address, "standbys")));
    const standby = counts.indexOf(1) + 1;
    if (counts.reduce((a, b) => a + b) === 1 && standby !== client.server) return standby;
    await sleep(100, undefined, { signal: t.signal });
  }
}

/**
 * Returns the requests that are sent during an action. A client rightly repeats a request after an election, or when
 * it moves to another server, and a busy machine causes both. So the action is done again until it has met neither.
 */
async function requestsInCalm(t: TestContext, client: Client, action: () => Promise<void>) {
  const leaders = async () => (await Promise.all(cluster.servers.map(describe))).map(({ term, leader }) => [term, leader]).join();
  const sent = watchRequests(t);
  for (;;) {
    const [before, server, earlier] = [await leaders(), client.server, sent().length];
    await action();
    const requests = sent().slice(earlier);
    if (client.server === server && (await leaders()) === before) return requests;
  }
}

const caNow = () => readFileSync(join(cluster.dir, "terminals", "1.1", "ca.pem"));

test("many payments and their votes each have their own result", async (t) => {
  const asked: bigint[] = [];
  const outcomes = new Set<string>();
  const voteAll: Config["voteAll"] = (invitations) =>
    invitations.map(({ terms }) => {
      const { amount } = terms!.legs[1];
      asked.push(amount);
      terms!.legs[0].amount = -1n; // which must not widen the consent
      return amount === 2n ? false : { yes: true, consent: upTo(2n) };
    });
  await connect(t, "1.1", { voteAll, outcome: (_, { id }) => void outcomes.add(formatId(id!)), error: () => {} });
  const shop = await connect(t, "2.1");
  const proposals = Array.from({ length: 60 }, (_, i) => charge(BigInt(1 + (i % 3)))).map((terms) => ({ id: shop.newId(terms), terms: terms as TermsInit }));
  proposals.push({ id: shop.newId(ownPayment), terms: { fence: 1 } as TermsInit });
  const told: number[] = [];
  const results = await shop.payAll(proposals, t.signal, (i) => told.push(i));

  const fates = results.map((result) => (result instanceof Error ? [result.code, result.unknown] : [result.state, result.reason]));
  const want = (i: number) => (i === 60 ? [Code.MALFORMED, false] : i % 3 === 0 ? [State.COMMITTED, Code.UNSPECIFIED] : [State.ABORTED, Code.DECLINED]);
  assert.deepEqual(fates, proposals.map((_, i) => want(i)));
  assert.ok(results.every((result, i) => result instanceof Error || sameId(result.id!, proposals[i].id)));
  assert.deepEqual(told.sort((a, b) => a - b), [...proposals.keys()]);
  assert.equal(asked.length, 60);
  while (outcomes.size < 60) await sleep(10, undefined, { signal: t.signal });
});

test("of many payments that are given up, only those that were sent are in doubt", async (t) => {
  const payer = await connect(t, "1.2");
  const sent = watchRequests(t);
  const unbalanced = { legs: [ownPayment.legs[0], { ...ownPayment.legs[1], amount: 2n }] };
  const stop = new AbortController();
  const paying = payer.payAll(Array(2000).fill({ id: payer.newId(unbalanced), terms: unbalanced }), stop.signal);
  stop.abort();
  const unknown = (await paying).map((result) => result instanceof Error && result.unknown);
  const count = sent().length;
  assert.ok(count > 0 && count < 2000);
  assert.deepEqual(unknown, Array.from({ length: 2000 }, (_, i) => i < count));
});

test("a receipt is checked offline, and only a server can make one", async (t) => {
  const payer = await connect(t, "1.1");
  const { id } = await payer.pay(payer.newId(ownPayment), ownPayment);
  const receipt = parseReceipt(formatReceipt(await payer.receipt(id!)));
  const proof = verifyReceipt(receipt, caNow());
  assert.ok(sameId(proof.payment.id!, id!) && proof.cluster === cluster.id && !proof.retiredAuthority);
  assert.deepEqual(proof.posted.map((leg) => leg.amount), [-1n, 1n]);
  const printed = await promisify(execFile)(cluster.binary, ["receipt", "get", formatId(id!), "--cluster", cluster.dir]);
  assert.deepEqual(verifyReceipt(parseReceipt(printed.stdout), caNow()).payment, proof.payment);

  const signAs = (folder: string, statement = receipt.statement, label = "Tollgate receipt 1\0"): Receipt => {
    const { cert, key } = loadCredentials(folder);
    return { ...receipt, statement, certificate: new X509Certificate(cert).raw, signature: sign("sha256", Buffer.concat([Buffer.from(label), statement]), key) };
  };
  const altered = fromBinary(ReceiptStatementSchema, receipt.statement);
  altered.signedAtUs += BigInt(30 * yearMs) * 1000n;
  const late = toBinary(ReceiptStatementSchema, altered);
  const server = join(cluster.dir, "servers", "1");
  verifyReceipt(signAs(server), caNow());
  const capture = fromBinary(ReceiptStatementSchema, receipt.statement);
  const detail = capture.payment!.detail!;
  detail.proposedAtUs = detail.decidedAtUs;
  detail.terms!.legs[0].signer!.member = 7;
  const notAsked = () => verifyReceipt(signAs(server, toBinary(ReceiptStatementSchema, capture)), caNow()).notAsked.map(({ member }) => member);
  assert.deepEqual(notAsked(), []);
  detail.terms!.drawsOn = id;
  assert.deepEqual(notAsked(), [7]);
  const forgeries: [Receipt, RegExp][] = [
    [signAs(join(cluster.dir, "terminals", "1.1")), /not a server/],
    [signAs(join(cluster.dir, "operator")), /not a server/],
    [signAs(cluster.foreign), /not from an authority/],
    [signAs(server, receipt.statement, ""), /does not match/],
    [signAs(server, late), /dates/],
    [signAs(server, new Uint8Array()), /no outcome/],
    [{ ...receipt, statement: late }, /does not match/],
    [{ ...receipt, certificate: new Uint8Array() }, /no certificate/],
  ];
  for (const [forgery, message] of forgeries) assert.throws(() => verifyReceipt(forgery, caNow()), { name: "BadReceipt", message });
  const revocation = `# revoked server: tollgate://${cluster.id}/server/0/1\n`;
  assert.throws(() => verifyReceipt(signAs(server), revocation + caNow()), /revoked/);
});

test("a member checks its position in a period against its feed", async (t) => {
  const [payer, payee] = [await connect(t, "1.1"), await connect(t, "2.1")];
  const settle = () => promisify(execFile)(cluster.binary, ["settle", "--cluster", cluster.dir]);
  const pay = () => payer.pay(payer.newId(ownPayment), ownPayment);
  await pay();
  await settle();
  const { open } = await payee.periods();
  await pay();
  await pay();
  await assert.rejects(payee.settlement(open), { code: Code.NOT_FOUND });
  await assert.rejects(payee.settlement(0), { code: Code.MALFORMED });
  await settle();
  await pay();

  const settlement = await payee.settlement(open);
  assert.deepEqual(settlement.positions.map(({ member, currency, net }) => [member, currency, net]), [[2, "EUR", "2"]]);
  assert.equal(await payee.checkSettlement(settlement), 2);
  settlement.positions[0].net = "3";
  await assert.rejects(payee.checkSettlement(settlement), { name: "SettlementMismatch" });
});

test("a client's second connection resumes its first one's session", async (t) => {
  const resumed = async () => (await Promise.all(cluster.servers.map((address) => metricAt(address, "handshakes_resumed_total")))).reduce((a, b) => a + b);
  const before = await resumed();
  // Servers that have only just started may not have each other's keys yet.
  while ((await resumed()) === before) {
    const client = await connect(t, "1.1", { vote: () => true });
    await awaitStandby(t, client);
    client.close();
  }
});

/** Reports whether a connection keeps its session, if its ca.pem begins with those lines. */
async function keepsSession(lines = ""): Promise<boolean> {
  const loaded = loadCredentials(join(cluster.dir, "terminals", "1.1"));
  const met: Met = { generation: 0, credentials: { ...loaded, ca: Buffer.concat([Buffer.from(lines), loaded.ca]) } };
  let connection!: Connection;
  await new Promise((welcomed, ended) => {
    connection = new Connection(cluster.servers[1], met.credentials, met, welcomed, ended);
    connection.hello({ listen: false });
  });
  connection.close();
  return met.session !== undefined; // the ticket comes before the welcome
}

const unheardRevocation = "# revoked server: tollgate://elsewhere/server/0/99\n";

test("a client keeps no session from a server that has not heard of a revocation", async () => {
  assert.ok(await keepsSession());
  assert.ok(!(await keepsSession(unheardRevocation)));
});

test("a follower is given each new posting, and a statement has a range", async (t) => {
  const [payer, payee] = [await connect(t, "1.1"), await connect(t, "2.1")];
  const feed = payee.follow();
  let posted = 0n;
  for (let i = 0; i < 3; i++) {
    const id = payer.newId(ownPayment);
    const [first] = await Promise.all([feed.next(), payer.pay(id, ownPayment)]);
    let { postings } = first.value;
    while (postings.at(-1)!.payment === undefined || formatId(postings.at(-1)!.payment!) !== formatId(id)) ({ postings } = (await feed.next()).value);
    if (i > 0) assert.equal(postings.length, 1);
    posted = postings.at(-1)!.postedAtUs;
  }
  const from = new Date(Number(posted / 1000n));
  assert.equal((await payee.statement(2n, { from })).postings[0].postedAtUs, posted);
  assert.notEqual((await payee.statement(2n, { until: from })).postings[0]?.postedAtUs, posted);
});

test("a payee's feed has each payment's terms, if it asks", async (t) => {
  const [payer, payee] = [await connect(t, "1.1"), await connect(t, "2.1")];
  const terms = { ...ownPayment, memo: "for the feed" };
  const id = payer.newId(terms);
  await payer.pay(id, terms);
  for await (const { postings } of payee.followWithTerms()) {
    const posting = postings.find((p) => p.payment && formatId(p.payment) === formatId(id));
    if (!posting) continue;
    assert.equal(posting.terms!.memo, terms.memo);
    assert.deepEqual(posting.terms!.legs.map((leg) => leg.account), terms.legs.map((leg) => leg.account));
    break;
  }
});

test("a voter sees the details, and its no has a code unless that is malformed", async (t) => {
  const errors: unknown[] = [];
  const voter = await connect(t, "1.2", { vote: ({ terms }) => ({ yes: false, declineCode: Buffer.from(terms!.details).toString() }), error: (e) => void errors.push(e) });
  const payer = await connect(t, "1.1");
  const proposals = ["AC04", "much too long"].map((text) => {
    const terms = { ...ownPayment, voters: [voter.self], details: Buffer.from(text) };
    return { id: payer.newId(terms), terms };
  });
  const outcomes = (await payer.payAll(proposals)) as Payment[];
  assert.deepEqual(outcomes.map(({ reason, declineCode }) => [reason, declineCode]), [[Code.DECLINED, "AC04"], [Code.DECLINED, ""]]);
  assert.equal(errors.length, 1);
});

test("a screened account takes no credit without its owner's vote", async (t) => {
  const [payer, payee] = [await connect(t, "1.1"), await connect(t, "2.1")];
  assert.ok((await payee.screen(2n)).screened);
  const { reason, culpritAccount } = await payer.pay(payer.newId(ownPayment), ownPayment);
  assert.ok(!(await payee.unscreen(2n)).screened);
  assert.deepEqual([reason, culpritAccount], [Code.REQUIREMENT_UNMET, 2n]);
});

test("a terminal says who may invite it", async (t) => {
  const [chooser, stranger] = [await connect(t, "1.2"), await connect(t, "1.1")];
  const terms = { ...ownPayment, voters: [chooser.self] };
  await Promise.all([chooser.setInviters([3, 2]), chooser.setInviters([2, 3, 4])]);
  const { members, partial } = await chooser.inviters();
  assert.deepEqual([members.slice(0, 2), partial], [[2, 3], false]);
  const id = stranger.newId(terms);
  await assert.rejects(stranger.propose(id, terms), { code: Code.NOT_PERMITTED, unknown: false });
  await assert.rejects(chooser.setInviters([]), { code: Code.MALFORMED });
  await chooser.liftInviters();
  assert.equal((await stranger.propose(id, terms)).state, State.PENDING);
  await stranger.cancel(id);
});

test("a member confines a terminal, and an operator freezes an account", async (t) => {
  const [office, till] = [await connect(t, "1.1"), await connect(t, "1.2")];
  const operator = await connect(t, "1.1", { credentials: loadCredentials(join(cluster.dir, "operator")) });
  const pay = async (amount: bigint) => {
    const terms = transfer(1n, 2n, amount, "EUR");
    return (await till.pay(till.newId(terms), terms)).reason;
  };
  await office.confine(till.self, { accounts: [1n], limit: 5n, currency: "EUR" });
  assert.equal((await till.confinement(till.self)).restrictions?.limit, 5n);
  assert.deepEqual([await pay(5n), await pay(6n)], [Code.UNSPECIFIED, Code.CONFINED]);
  await assert.rejects(till.confine(till.self, {}), { code: Code.NOT_PERMITTED, unknown: false });
  await office.confine(till.self, {});

  await operator.setControls(1n, { floor: -10n });
  const frozen = await operator.setControls(1n, { frozen: true });
  assert.deepEqual([frozen.frozen, frozen.floor, await pay(6n)], [true, -10n, Code.ACCOUNT_FROZEN]);
  await operator.setControls(1n, { frozen: false, floor: 0n });
  assert.equal(await pay(6n), Code.UNSPECIFIED);
});

test("a payment moves money once, however often it is sent", async (t) => {
  const client = await connect(t, "1.1");
  const before = BigInt((await client.account(1n)).balance);
  const id = client.newId(ownPayment);
  assert.equal((await client.pay(id, ownPayment)).state, State.COMMITTED);
  assert.equal((await client.pay(parseId(formatId(id)), ownPayment)).state, State.COMMITTED);
  await assert.rejects(client.pay(id, transfer(1n, 2n, 2n, "EUR")), { code: Code.ID_REUSED, unknown: false });
  await assert.rejects(client.pay(id, transfer(1n, 2n, 2n ** 64n, "EUR")), { code: Code.MALFORMED, unknown: false });
  assert.equal(BigInt((await client.account(1n)).balance), before - 1n);
});

test("more payments at once than a batch or the terminal's quota holds", async (t) => {
  const client = await connect(t, "1.1");
  const payments = await Promise.all(Array.from({ length: 1500 }, () => client.pay(client.newId(ownPayment), ownPayment)));
  assert.equal(payments.filter((p) => p.state === State.COMMITTED).length, 1500);
});

test("a participant votes, however slowly, and hears the outcome", async (t) => {
  const heard = deferred<Payment>();
  await connect(t, "1.1", {
    vote: async ({ terms }) => terms!.legs[0].amount >= -100n && sleep(2500, true),
    consent: () => upTo(1000n),
    outcome: (_, payment) => heard.resolve(payment),
  });
  const shop = await connect(t, "2.1");
  assert.equal((await shop.pay(shop.newId(charge(100n)), charge(100n))).state, State.COMMITTED);
  assert.equal((await heard.promise).state, State.COMMITTED);
  assert.equal((await shop.pay(shop.newId(charge(101n)), charge(101n))).reason, Code.DECLINED);
});

test("a yes signs only the debits, and lends only the leases, that its consent names", async (t) => {
  let consent: Consent = {};
  const errors: unknown[] = [];
  const voter = await connect(t, "1.1", {
    vote: ({ terms }) => terms!.legs.splice(0).length > 0, // what it does to its copy must not matter
    consent: () => consent,
    error: (error) => errors.push(error),
  });
  const shop = await connect(t, "2.1");
  const lease = await voter.acquire({ name: "lent" });
  const fenced = { ...charge(50n), fences: [{ resource: { owner: 1, name: "lent" }, token: lease.token, holder: customer }] };
  const cases: [Consent, TermsInit, State][] = [
    [{}, charge(50n), State.ABORTED],
    [upTo(49n), charge(50n), State.ABORTED],
    [{ debits: [{ account: 3n, currency: "EUR", atMost: 50n }] }, charge(50n), State.ABORTED],
    [{ debits: [{ account: 1n, currency: "USD", atMost: 50n }] }, charge(50n), State.ABORTED],
    [upTo(50n), charge(50n), State.COMMITTED],
    [upTo(50n), fenced, State.ABORTED],
    [{ ...upTo(50n), fences: [{ ...lease.fence, token: lease.token + 1n }] }, fenced, State.ABORTED],
    [{ ...upTo(50n), fences: [{ ...lease.fence, resource: { name: "other" } }] }, fenced, State.ABORTED],
    [{ ...upTo(50n), fences: [lease.fence] }, fenced, State.COMMITTED],
  ];
  for (const [i, [named, terms, want]] of cases.entries()) {
    consent = named;
    assert.equal((await shop.pay(shop.newId(terms), terms)).state, want, `case ${i}`);
  }
  assert.equal(errors.length, 7);
  await lease.release();
});

test("giving up on a pending payment is unknown, and cancel settles it", async (t) => {
  const shop = await connect(t, "2.1");
  const id = shop.newId(charge(5n));
  await shop.propose(id, charge(5n));
  await assert.rejects(shop.pay(id, charge(5n), AbortSignal.timeout(1500)), { unknown: true });
  assert.equal((await shop.cancel(id)).reason, Code.CANCELLED);
});

test("an authorisation needs consent to its time, and any till captures part of it, once", async (t) => {
  const weekMs = 7 * 24 * 3600_000;
  await connect(t, "1.1", { vote: () => true, consent: () => ({ ...upTo(50n), captureWithinMs: weekMs }), error() {} });
  const [desk, till] = [await connect(t, "2.1"), await connect(t, "2.2")];
  const authorise = (captureWithinMs: number) => desk.pay(desk.newId(charge(50n)), { ...charge(50n), captureWithinMs });
  assert.equal((await authorise(weekMs + 1)).reason, Code.DECLINED);

  const { id, state } = await authorise(weekMs);
  assert.equal(state, State.AUTHORISED);
  await assert.rejects(till.capturePart(id!, 0n), { code: Code.BAD_AMOUNT });
  assert.equal((await till.capturePart(id!, 30n)).captured, 30n);
  await assert.rejects(desk.capture(id!), { code: Code.ID_REUSED });
});

test("a guarded account takes no credit from a stranger's authorisation", async (t) => {
  await connect(t, "1.1", { vote: () => true, consent: () => ({ ...upTo(2n), captureWithinMs: 60_000 }), error() {} });
  const [stranger, account] = [await connect(t, "2.1"), 77n];
  const operator = await connect(t, "1.1", { credentials: loadCredentials(join(cluster.dir, "operator")) });
  const legs = [{ account: 1n, amount: -2n, signer: customer }, { account: 2n, amount: 1n }, { account, amount: 1n }];
  const terms = { legs: legs.map((leg) => ({ ...leg, currency: "EUR" })), captureWithinMs: 60_000 };
  await assert.rejects(stranger.guard(account), { code: Code.NOT_PERMITTED, unknown: false });
  assert.ok((await operator.guard(account)).guarded);
  const { reason, culpritAccount } = await stranger.pay(stranger.newId(terms), terms);
  assert.deepEqual([reason, culpritAccount], [Code.NOT_PERMITTED, account]);
  assert.ok(!(await operator.unguard(account)).guarded);
  const { id, state } = await stranger.pay(stranger.newId(terms), terms);
  assert.equal(state, State.AUTHORISED);
  await stranger.cancel(id!);
});

test("vote later, then say yes", async (t) => {
  const client = await connect(t, "1.1");
  const id = client.newId(ownPayment);
  assert.equal((await client.propose(id, { ...ownPayment, voteLater: true })).state, State.PENDING);
  assert.equal((await client.capture(id)).state, State.COMMITTED);
});

test("two terminals of a member send one id, and it is one payment", async (t) => {
  const [first, second] = [await connect(t, "1.1"), await connect(t, "1.2")];
  const terms = { ...ownPayment, reference: "sent twice" };
  const id = first.newId(terms);
  const relabelled = { ...id, proposer: second.self };
  const [one, other] = await Promise.all([first.pay(id, terms), second.pay(relabelled, terms)]);
  assert.deepEqual(one, other);
  assert.ok(sameId(one.id!, id) && sameId(one.id!, relabelled) && !sameId(id, first.newId(terms)));
  assert.equal((await all(first.find(1n, "sent twice"))).length, 1);
});

test("a payee finds a payment by its reference, reads it and refunds it", async (t) => {
  const [payer, shop] = [await connect(t, "1.1"), await connect(t, "2.1")];
  const terms = { ...ownPayment, reference: "order 7" };
  const paid = await payer.pay(payer.newId(terms), terms);
  const [account, ...others] = await all(shop.accounts());
  assert.deepEqual([account.id, others], [2n, []]);
  const [received] = await all(shop.find(account.id, "order 7"));
  assert.deepEqual((await shop.status(received.payment!)).detail!.terms!.proposer, payer.self);

  const refund = { ...transfer(2n, 1n, 1n, "EUR"), reference: "order 7", refunds: received.payment };
  await shop.pay(shop.newId(refund), refund);
  assert.deepEqual((await all(payer.find(1n, "order 7"))).map((p) => p.refunds), [paid.id, undefined]);
  assert.equal((await payer.pay(payer.newId(ownPayment), ownPayment)).state, State.COMMITTED);
  assert.equal((await shop.pay(shop.newId(refund), refund)).reason, Code.EXCESS_REFUND);
  assert.deepEqual((await shop.refunds(paid.id!)).map(({ account, charged, refunded }) => [account, charged, refunded]), [[1n, 1n, 1n]]);
});

test("a hold is raised, listed and captured in parts, and a reservation is drawn on", async (t) => {
  const payer = await connect(t, "1.1", { vote: () => true, consent: () => ({ ...upTo(50n), captureWithinMs: 60_000 }), error: () => {} });
  const shop = await connect(t, "2.1");
  const terms = { ...charge(30n), captureWithinMs: 60_000, reference: "in parts" };
  const first = (await shop.pay(shop.newId(terms), terms)).id!;
  const next = () => shop.newId({ drawsOn: first });
  assert.equal((await shop.raise(next(), first, 51n)).reason, Code.DECLINED);
  const hold = (await shop.raise(next(), first, 50n)).id!;
  const box = next();
  for (const id of [box, box, next()]) assert.equal((await shop.captureMore(id, hold, 20n)).state, State.COMMITTED);
  assert.equal((await shop.captureMore(next(), hold, 20n)).reason, Code.NOT_HELD);
  const listed = (await all(payer.holds())).filter(({ detail }) => detail!.terms!.reference === "in parts");
  assert.deepEqual(listed.map(({ id, detail }) => [formatId(id!), detail!.undrawn]), [[formatId(hold), 10n]]);
  await shop.cancel(hold);

  const pot = reservation(2n, 3n, "EUR", 60_000);
  const wage = { ...transfer(2n, 1n, 2n, "EUR"), drawsOn: (await shop.pay(shop.newId(pot), pot)).id! };
  assert.equal((await shop.pay(shop.newId(wage), wage)).state, State.COMMITTED);
  assert.equal((await shop.pay(shop.newId(wage), wage)).reason, Code.NOT_HELD);
  await shop.cancel(wage.drawsOn);
});

test("a first capture pays the fee while a raise is pending, and is repeated once its hold is lost", async (t) => {
  await connect(t, "1.1", { vote: ({ terms }) => (terms!.drawsOn ? new Promise<boolean>(() => {}) : true), consent: () => ({ ...upTo(50n), captureWithinMs: 60_000 }) });
  const shop = await connect(t, "2.1");
  const [debit, credit] = charge(50n).legs;
  const terms = { legs: [debit, { ...credit, amount: 48n }, { account: 3n, amount: 2n, currency: "EUR" }], captureWithinMs: 60_000, voteTimeoutMs: 60_000 };
  const hold = (await shop.pay(shop.newId(terms), terms)).id!;
  const [lower, box] = [shop.newId({ drawsOn: hold }), shop.newId({ drawsOn: hold })];
  const raised = shop.raise(lower, hold, 20n);
  while ((await shop.status(hold)).detail!.undrawn !== 30n) await sleep(1, undefined, { signal: t.signal });
  assert.equal((await shop.captureMore(box, hold, 10n)).state, State.COMMITTED);
  assert.deepEqual((await shop.status(box)).detail!.terms!.legs.map(({ amount }) => amount), [-10n, 8n, 2n]);
  await Promise.all([shop.cancel(lower), shop.cancel(hold), raised]);

  t.mock.method(shop, "status", () => Promise.reject(new TollgateError(Code.LOST, true, "as after a restore")), { times: 1 });
  assert.equal((await shop.captureMore(box, hold, 10n)).state, State.COMMITTED);
});

test("a raise has the fee only until a capture has paid it", async (t) => {
  await connect(t, "1.1", { vote: () => true, consent: () => ({ ...upTo(50n), captureWithinMs: 60_000 }) });
  const shop = await connect(t, "2.1");
  const [debit, credit] = charge(30n).legs;
  const terms = { legs: [debit, { ...credit, amount: 28n }, { account: 3n, amount: 2n, currency: "EUR" }], captureWithinMs: 60_000 };
  let hold = (await shop.pay(shop.newId(terms), terms)).id!;
  const raise = async (total: bigint) => {
    const id = shop.newId({ drawsOn: hold });
    for (const _ of ["once", "again"]) assert.equal((await shop.raise(id, hold, total)).state, State.AUTHORISED);
    hold = id;
    return (await shop.status(id)).detail!.terms!.legs.map(({ amount }) => amount);
  };
  await assert.rejects(raise(2n), { code: Code.BAD_AMOUNT });
  assert.deepEqual(await raise(40n), [-40n, 38n, 2n]);
  await shop.captureMore(shop.newId({ drawsOn: hold }), hold, 10n);
  assert.deepEqual(await raise(50n), [-50n, 50n]);
  await shop.cancel(hold);
});

test("an order is paid once, found by its number, and is in its period's report", async (t) => {
  const [till, other, shop] = [await connect(t, "1.1"), await connect(t, "1.2"), await connect(t, "2.1")];
  const settle = () => JSON.parse(execFileSync(cluster.binary, ["settle", "--json", "--cluster", cluster.dir], { encoding: "utf8", stdio: "pipe" })).period;
  settle();
  const terms = { ...ownPayment, reference: "order 8", onceWithinMs: 60_000 };
  const paid = await till.pay(till.newId(terms), terms);
  assert.equal((await other.pay(other.newId(terms), terms)).reason, Code.DUPLICATE_REFERENCE);
  assert.deepEqual((await other.order(2n, "order 8")).id, paid.id);
  await assert.rejects(shop.order(2n, "order 8"), { code: Code.NOT_FOUND });
  assert.deepEqual((await all(shop.lookUp("order 8"))).map(({ account, payment }) => [account, payment]), [[2n, paid.id]]);

  const [closing, period] = [BigInt((await shop.account(2n)).balance), settle()];
  await till.pay(till.newId(ownPayment), ownPayment);
  assert.deepEqual((await shop.report(period)).totals, [{ member: 2, account: 0n, currency: "EUR", in: 1n, out: 0n, credits: 1, debits: 0, closing }]);
});

test("a daily limit and a required voter stop a payment until they are lifted", async (t) => {
  const payer = await connect(t, "1.1");
  const operator = await connect(t, "1.1", { credentials: loadCredentials(join(cluster.dir, "operator")) });
  const pay = async () => (await payer.pay(payer.newId(ownPayment), ownPayment)).reason;
  await assert.rejects(payer.setDailyLimit(1n, 0n), { code: Code.BAD_AMOUNT });
  await payer.setDailyLimit(1n, 1n);
  assert.deepEqual([await pay(), await pay()], [Code.UNSPECIFIED, Code.OVER_LIMIT]);
  await payer.setDailyLimit(1n, null);
  await operator.require(1, { voter: { member: 2 } });
  assert.deepEqual([(await payer.requirement()).voter?.member, await pay()], [2, Code.REQUIREMENT_UNMET]);
  await operator.require(1, {});
  assert.equal(await pay(), Code.UNSPECIFIED);
});

test("a lease renews itself, excludes, hands over and fences", async (t) => {
  const [first, second] = [await connect(t, "1.1"), await connect(t, "1.2")];
  const job = { name: "job" };
  const held = await first.acquire(job, { ttlMs: 2000 });
  await assert.rejects(second.acquire(job, { try: true }), { code: Code.BUSY, unknown: false });
  await assert.rejects(second.acquire(job, { signal: AbortSignal.timeout(2500) }), { code: Code.BUSY });
  assert.equal(held.signal.aborted, false);
  await held.put(1n, Buffer.from("first"));

  const queued = deferred<number>();
  const waiting = second.acquire(job, { queued: queued.resolve });
  await queued.promise;
  await held.release();
  const next = await waiting;
  assert.ok(held.signal.aborted && next.token > held.token);
  await assert.rejects(held.put(2n, Buffer.from("stale")), { code: Code.STALE_TOKEN });
  assert.equal(Buffer.from((await second.get(job)).data).toString(), "first");
  for (const [client, lease, state] of [[first, held, State.ABORTED], [second, next, State.COMMITTED]] as const) {
    assert.equal((await client.pay(client.newId(ownPayment), { ...ownPayment, fences: [lease.fence] })).state, state);
  }
});

test("a pool is declared, watched, written by slot and deleted", async (t) => {
  const [owner, partner] = [await connect(t, "1.1"), await connect(t, "2.1")];
  const pool = { owner: 1, name: "lines" };
  await owner.declarePool(pool, { maxHoldMs: Infinity });
  assert.equal((await owner.declarePool(pool, { slots: 2, sharedWith: [2] })).maxHoldMs, 2 ** 32 - 1);
  await assert.rejects(owner.declarePool(pool, { maxHoldMs: -1 }), { code: Code.MALFORMED });
  await assert.rejects(partner.declarePool(pool, { maxHoldMs: 1 }), { code: Code.NOT_PERMITTED });

  const states = partner.watch(pool);
  assert.equal((await states.next()).value.holderCount, 0);
  const [changed, first] = await Promise.all([states.next(), owner.acquire(pool, { ttlMs: 60_000 })]);
  assert.equal(changed.value.holders[0].token, first.token);

  const second = await partner.acquire(pool, { ttlMs: 60_000 });
  await first.putSlot(1n, Buffer.from("first"));
  await second.putSlot(1n, Buffer.from("second"));
  await second.put(1n, Buffer.from("shared"));
  assert.equal(Buffer.from((await partner.getSlot(pool, 0)).data).toString(), "first");
  await first.deleteSlot(2n);
  await first.delete(2n);
  assert.ok((await owner.getSlot(pool, 0)).deleted && (await owner.get(pool)).deleted);

  await assert.rejects(owner.deletePool(pool), { code: Code.BUSY });
  await Promise.all([first.release(), second.release()]);
  await owner.deletePool(pool);
  assert.equal((await owner.getSlot(pool, 1)).version, 0n);
  await assert.rejects(states.next(), { code: Code.NOT_PERMITTED });
});

test("a holder that was paused knows before any timer has run", async (t) => {
  const lease = await (await connect(t, "1.1")).acquire({ name: "paused" }, { ttlMs: 1000 });
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1000);
  assert.ok(lease.signal.aborted);
});

test("revoked and foreign credentials are refused", async (t) => {
  await assert.rejects(connect(t, "9.9"), { code: Code.REVOKED, unknown: false });
  await assert.rejects(connect(t, "1.1", { credentials: loadCredentials(cluster.foreign) }), { code: Code.NOT_PERMITTED });
});

test("calls beyond the door's window are held back, and those that finish work are not", async (t) => {
  const client = await connect(t, "1.1");
  const pay = (terms: TermsInit, signal?: AbortSignal) => client.pay(client.newId(terms), terms, signal);
  const authorised = client.newId(ownPayment);
  await client.propose(authorised, { ...ownPayment, voteLater: true });
  const lease = await client.acquire({ name: "flood" });

  // No answer can come between these lines.
  const sent = watchRequests(t);
  const calls = Array.from({ length: 1000 }, () => pay(ownPayment));
  const window = sent().length;
  assert.ok(window > 0 && window <= 512, `${window} were sent, and a terminal's window is at most 512`);
  calls.push(client.capture(authorised), pay({ ...ownPayment, fences: [lease.fence] }));
  assert.equal(sent().length, window + 2);
  const impatient = new AbortController();
  const abandoned = pay(ownPayment, impatient.signal);
  impatient.abort();

  await assert.rejects(abandoned, { code: Code.OVERLOADED, unknown: false });
  for (const payment of await Promise.all(calls)) assert.equal(payment.state, State.COMMITTED);
});

test("a payment that waits for a slow voter is not asked about again", async (t) => {
  const shop = await connect(t, "2.1");
  const terms = { ...charge(5n), voteTimeoutMs: 3500 };
  const sent = await requestsInCalm(t, shop, async () => assert.equal((await shop.pay(shop.newId(terms), terms)).reason, Code.TIMED_OUT));
  assert.deepEqual(sent.map((body) => body.case), ["pay"]);
});

test("a client that gives up or closes leaves no lease and no place behind", async (t) => {
  const [holder, leaver] = [await connect(t, "1.1"), await connect(t, "1.2")];
  await holder.acquire({ name: "left-busy" });
  await leaver.acquire({ name: "left-held" }, { ttlMs: 60_000 });
  const inLine = deferred<void>();
  const waiting = assert.rejects(leaver.acquire({ name: "left-busy" }, { queued: () => inLine.resolve() }));
  await inLine.promise;
  const stop = new AbortController();
  const abandoned = leaver.acquire({ name: "left-free" }, { ttlMs: 60_000, signal: stop.signal });
  setImmediate(() => stop.abort()); // just after its request has left, and before the event loop can read the grant
  await assert.rejects(abandoned);
  await Promise.all([leaver.close(), waiting]);
  for (const [name, holders] of [["left-busy", 1], ["left-held", 0], ["left-free", 0]] as const) {
    const { holderCount, waiterCount } = await holder.inspect({ name });
    assert.deepEqual([holderCount, waiterCount], [holders, 0], name);
  }
});

test("a withdrawal carries the serial of the acquisition that it withdraws", async (t) => {
  const [holder, waiter] = [await connect(t, "1.1"), await connect(t, "1.2")];
  await holder.acquire({ name: "withdrawn" });
  const sent = await requestsInCalm(t, waiter, async () => {
    const patience = new AbortController();
    await assert.rejects(waiter.acquire({ name: "withdrawn" }, { signal: patience.signal, queued: () => patience.abort() }), { code: Code.BUSY });
  });
  const serials = (kind: string) => sent.flatMap((body) => (body.case === kind ? [(body.value as { serial: bigint }).serial] : []));
  assert.deepEqual(serials("release"), serials("acquire").slice(-1));
});

test("a waiter that loses its place is told", { timeout: 30_000 }, async (t) => {
  const [holder, waiter] = [await connect(t, "1.1"), await connect(t, "1.2")];
  await holder.acquire({ name: "dropped" }, { ttlMs: 30_000 });
  const freeze = () => void Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 8000);
  await assert.rejects(waiter.acquire({ name: "dropped" }, { queued: freeze }), { code: Code.NOT_WAITING, unknown: false });
});

test("an error shows the server's hint", { timeout: 120_000 }, async (t) => {
  const client = await connect(t, "2.2");
  const terms = transfer(2n, 1n, 2n ** 50n, "EUR");
  const budget = (...args: string[]) => promisify(execFile)(cluster.binary, ["budget", ...args, "--cluster", cluster.dir]);
  await budget("set", "2", "--terminal-kept-bytes", "1");
  t.after(() => budget("clear", "2"));
  // Each aborts, and so uses up some of that budget, far faster than it comes back on the slowest machine.
  let hinted;
  while (hinted?.code !== Code.QUOTA && !t.signal.aborted) {
    hinted = await client.pay(client.newId(terms), terms, AbortSignal.timeout(2000)).catch((error) => error);
  }
  assert.match(hinted.message, new RegExp(`retry after ${hinted.retryAfterMs} ms`));
});

for (const years of [1, -1]) {
  test(`a terminal whose wall clock is ${years > 0 ? "ahead" : "behind"} by a year pays and locks`, async (t) => {
    const trueNow = Date.now;
    t.mock.method(Date, "now", () => trueNow() + years * yearMs);
    const client = await connect(t, "1.2");
    const first = client.newId(ownPayment);
    assert.ok(Math.abs(Number(first.time) - trueNow()) < 60_000, `${first.time} is not the cluster's time`);
    await sleep(200); // it hears nothing meanwhile
    const second = client.newId(ownPayment);
    assert.ok(second.time >= first.time + 190n, "the time stood still");
    for (const id of [first, second]) assert.equal((await client.pay(id, ownPayment)).state, State.COMMITTED);
    await (await client.acquire({ name: "wrong clock" })).release();
  });
}

test("an id's time is part of it, and may not be ahead", async (t) => {
  const client = await connect(t, "1.1");
  const id = client.newId(ownPayment);
  const key = Buffer.from(id.key).toString("hex");
  assert.equal(formatId(id), `1.1:1:${id.time}:${key}`);
  assert.throws(() => parseId(`1.1:1:${key}`), { code: Code.MALFORMED });
  assert.equal((await client.pay(id, ownPayment)).state, State.COMMITTED);
  await assert.rejects(client.status({ ...id, time: id.time + 1n }), { code: Code.NOT_FOUND });
  await assert.rejects(client.pay({ ...id, time: id.time + BigInt(yearMs) }, ownPayment), { code: Code.ID_AHEAD, unknown: false });
});

test("an id that is too old before it arrives is aborted for good", { timeout: 60_000 }, async (t) => {
  const client = await connect(t, "1.1");
  // No id is too old until the cluster has run for its window.
  for (;;) {
    const id = { ...client.newId(ownPayment), time: client.time - BigInt(yearMs) };
    const { state, reason } = await client.pay(id, ownPayment);
    if (state === State.ABORTED) return assert.deepEqual([reason, (await client.cancel(id)).reason], [Code.EXPIRED, Code.EXPIRED]);
    await sleep(500, undefined, { signal: t.signal });
  }
});

// A server answers only an empty batch as a ping.
test("a ping stays empty if a hello follows it at once", (t) => {
  const credentials = loadCredentials(join(cluster.dir, "terminals", "1.1"));
  const connection = new Connection(cluster.servers[0], credentials, { generation: 0, credentials }, () => {}, () => {});
  t.after(() => connection.close());
  const { mock } = t.mock.method(TLSSocket.prototype, "write", () => true);
  connection.ping();
  connection.hello({ listen: true });
  assert.deepEqual(mock.calls[0].arguments[0], Buffer.alloc(4));
});

test("a frozen server is left for one that the client was never given", async (t) => {
  const client = await connect(t, "1.1", { servers: [cluster.servers[0]] });
  await freezeServerOf(t, client);
  assert.equal((await client.pay(client.newId(ownPayment), ownPayment)).state, State.COMMITTED);
  assert.notEqual(client.server, 1);
});

test("an idle voter whose server is frozen is invited at its standby, and gets another", { timeout: 30_000 }, async (t) => {
  const voter = await connect(t, "1.2", { vote: () => true, consent: () => upTo(1n) });
  let standby, shop;
  do {
    standby = await awaitStandby(t, voter);
    shop = await connect(t, "2.1", { servers: [cluster.servers[standby - 1]] });
  } while (voter.server === standby); // on a busy machine, the voter's two streams may have changed places meanwhile
  t.mock.method(Math, "random", () => 0); // the shortest pause before the next standby
  const thaw = await freezeServerOf(t, voter);

  // A voter with a standby never pings, so only the standby can tell it to move.
  const terms = { legs: [{ ...ownPayment.legs[0], signer: voter.self }, ownPayment.legs[1]], voteTimeoutMs: 5000 };
  assert.equal((await shop.pay(shop.newId(terms), terms)).state, State.COMMITTED);
  assert.equal(voter.server, standby);

  thaw();
  await awaitStandby(t, voter);
});

test("a server that ca.pem lists as revoked is not used", async (t) => {
  const { ca, cert, key } = loadCredentials(join(cluster.dir, "terminals", "1.2"));
  const lines = [1, 2, 3, 4, 5].map((server) => `# revoked server: tollgate://${cluster.id}/server/0/${server}\n`);
  const credentials = { ca: Buffer.from(lines.join("") + ca), cert, key };
  for (let i = 0; i < 4; i++) assert.equal((await connect(t, "1.2", { credentials })).server, 6);
});

/** Takes credentials from before server 1 was revoked. */
async function checkLearning(old: Met["credentials"]): Promise<void> {
  let connection!: Connection;
  const told = await new Promise<Withdrawals>((welcomed, ended) => {
    connection = new Connection(cluster.servers[1], old, { generation: 0, credentials: old }, (batch) => welcomed(batch.welcome?.withdrawals!), ended);
    connection.hello({ listen: false, knownWithdrawals: 0 });
  });
  connection.close();
  assert.match(String(withWithdrawals(old, told).ca), /^# revoked server: .*server\/0\/1$/m);
  const text = Buffer.from(String(Buffer.from(told.text)).replace("server/0/1", "server/0/2"));
  assert.equal(withWithdrawals(old, { ...told, text }), old);

  // A client names what it has learnt when it next connects, which it does by itself.
  const hello = mock.method(Connection.prototype, "hello");
  const key = Buffer.from(`${old.key}\n`); // which tells its connections from those of other clients
  const client = await Client.connect({ servers: cluster.servers, credentials: { ...old, key } });
  const informed = () => hello.mock.calls.some((call) => (call.this as Connection).credentials.key.equals(key) && call.arguments[0].knownWithdrawals === 1);
  while (!informed()) await sleep(100);
  hello.mock.restore();
  client.close();
}

// This comes last, since it changes every certificate.
test("no call is lost while a server is revoked and a company's authority takes over", async (t) => {
  const scratch = mkdtempSync(join(tmpdir(), "tollgate-"));
  t.after(() => rmSync(scratch, { recursive: true }));
  const run = async (program: string, args: string) => (await promisify(execFile)(program, args.split(" "), { cwd: scratch })).stdout;
  const change = (args: string) => run(cluster.binary, `${args} --dir ${cluster.dir}`);
  const until = (step: string) => run(cluster.binary, `keys --until ${step} --timeout 2m --cluster ${cluster.dir}`);

  const client = await connect(t, "1.1");
  let stop = false;
  const paying = (async () => {
    for (let last = false; !last; ) {
      last = stop;
      assert.equal((await client.pay(client.newId(ownPayment), ownPayment)).state, State.COMMITTED);
    }
  })();
  t.after(() => void (stop = true));

  const { ca, cert, key } = loadCredentials(join(cluster.dir, "terminals", "1.2"));
  await change("authority revoke-server 1");
  await until("copied");
  await checkLearning({ ca, cert, key });

  const sale = await client.pay(client.newId(ownPayment), ownPayment);
  const receipt = await client.receipt(sale.id!);

  writeFileSync(join(scratch, "csr"), await change("authority request"));
  writeFileSync(join(scratch, "ext"), "basicConstraints=critical,CA:TRUE\nkeyUsage=keyCertSign\n");
  await run("openssl", "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=Acme -keyout acme.key -out acme.pem");
  await run("openssl", "x509 -req -in csr -CA acme.pem -CAkey acme.key -set_serial 1 -extfile ext -out ours.pem");
  await change("authority rotate --certificate ours.pem");
  await until("copied");
  await change("renew --terminals");
  await until("terminals"); // so the client has moved by itself
  await change("renew");
  await until("servers");
  await change("authority retire");
  await until("copied");
  stop = true;
  await paying;
  await connect(t, "1.2");
  while (!(await keepsSession())) await sleep(100); // once the server has made new keys
  assert.ok(!(await keepsSession(unheardRevocation)));
  assert.ok(verifyReceipt(receipt, caNow()).retiredAuthority);
  // So would a receipt look whose signer a thief had certified with the retired key.
  assert.throws(() => verifyReceipt(receipt, String(caNow()).replace(/^# retired signer: .*$/gm, "")), /not known to have certified/);
  assert.ok(!verifyReceipt(await client.receipt(sale.id!), caNow()).retiredAuthority);
});

test("a member votes while any of its gateways lives, and only within their consent", async (t) => {
  const byTheBank = (amount: bigint) => {
    const { legs } = transfer(1n, 2n, amount, "EUR");
    return { legs: [{ ...legs[0], signer: { member: 1 } }, legs[1]], voteTimeoutMs: 60_000 };
  };
  const [shop, asked] = [await connect(t, "2.1"), deferred<void>()];
  const doomed = await connect(t, "1.7", { forMember: true, vote: () => (asked.resolve(), deferred<boolean>().promise) });
  const id = shop.newId(byTheBank(10n));
  const paid = shop.pay(id, byTheBank(10n));
  await asked.promise;
  doomed.close();
  await connect(t, "1.8", { forMember: true, vote: ({ forMember }) => forMember, consent: () => upTo(10n), error: () => {} });
  assert.equal((await paid).state, State.COMMITTED);
  assert.deepEqual((await shop.status(id)).detail!.castBy.map(({ number }) => number), [8]);
  assert.equal((await shop.pay(shop.newId(byTheBank(11n)), byTheBank(11n))).reason, Code.DECLINED);
});

test("a gateway is given what it made of a preview for its member", async (t) => {
  const shop = await connect(t, "1.1");
  await connect(t, "2.7", { forMember: true, preview: ({ forMember }) => forMember, vote: (_, __, previewed) => previewed === true });
  const terms = { ...transfer(1n, 2n, 3n, "EUR"), voters: [{ member: 2, number: 0 }] };
  await shop.pay(shop.newId(terms), terms); // the leader may not yet have heard of the gateway
  assert.equal((await shop.pay(shop.newId(terms), terms)).state, State.COMMITTED);
});

test("a voter is given what it made of a preview", async (t) => {
  const shop = await connect(t, "1.1");
  const voter = await connect(t, "2.2", { preview: async ({ terms }) => terms.legs[1].amount, vote: (_, __, previewed) => previewed === 3n });
  const terms = { ...transfer(1n, 2n, 3n, "EUR"), voters: [voter.self] };
  await shop.pay(shop.newId(terms), terms); // the leader may not yet have heard of the voter
  assert.equal((await shop.pay(shop.newId(terms), terms)).state, State.COMMITTED);
});
