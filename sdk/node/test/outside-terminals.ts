// The Node terminals of the outside check, internal/lab/outside, whose node.go starts this program.
// It makes the calls that it reads, one to a line. It prints their results, and every byte that the client's sockets carry.
import { syncBuiltinESMExports } from "node:module";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";
import { equals, fromBinary, toBinary } from "@bufbuild/protobuf";
import { PaymentSchema, TermsSchema } from "../src/gen/tollgate/v1/types_pb.js";
import { type Choice, Client, type Config, type Consent, formatId, type Invitation, loadCredentials, parseId, type Payment, PayRequestSchema, RequestSchema, type Terms, TollgateError } from "../src/index.js";

interface Call {
  number: number;
  who: string;
  method: keyof typeof methods | "connect";
  timeoutMs: number;
  messages: string[];
  id: string;
  hold: string;
  amount: number;
  text: string;
  servers: string[];
  voter: "single" | "bulk" | "member";
}

const now = () => Number(process.hrtime.bigint() / 1000n);
const print = (line: object) => process.stdout.write(`${JSON.stringify(line)}\n`);
const bytes = (text: string) => Buffer.from(text, "base64");
const base64 = (data: Uint8Array) => Buffer.from(data).toString("base64");

function tapSockets(): void {
  const connect = tls.connect;
  let sockets = 0;
  tls.connect = ((options: tls.ConnectionOptions) => {
    const tapped = connect(options);
    const socket = ++sockets;
    const write = tapped.write.bind(tapped);
    tapped.write = (data: Uint8Array) => {
      print({ socket, at: now(), sent: base64(data) });
      return write(data);
    };
    tapped.on("data", (data: Buffer) => print({ socket, at: now() + 1, got: base64(data) }));
    tapped.on("close", () => print({ socket, at: now(), closed: true }));
    return tapped;
  }) as typeof tls.connect;
  syncBuiltinESMExports();
}

function watchStalls(): void {
  let last = now();
  setInterval(() => {
    const at = now();
    if (at - last > 120_000) print({ stalledSince: last, at });
    last = at;
  }, 10);
}

/** Votes as whimOf in voters.go says, so that the checker knows what each choice was. */
function voterOf({ who, voter }: Call): Partial<Config> {
  const [member, number] = who.split(".").map(Number);
  const consent = ({ terms, forMember }: Invitation): Consent => ({
    captureWithinMs: 3_600_000,
    debits: terms!.legs
      .filter(({ signer }) => signer?.member === member && signer.number === (forMember ? 0 : number) && terms!.reference !== "greedy")
      .map(({ account, currency, amount }) => ({ account, currency, atMost: -amount })),
  });
  const agrees = ({ id }: Invitation) => (id!.key[14] * 256 + id!.key[15] + 7 * member + number) % 100 >= 5;
  if (voter === "member") return { forMember: true, vote: () => true, consent };
  if (voter === "bulk") return { voteAll: (all) => all.map((one): Choice => agrees(one) && { yes: true, consent: consent(one) }) };
  return {
    consent,
    preview: ({ terms }) => terms,
    vote(invitation, _, previewed) {
      if (previewed) print({ previewed: formatId(invitation.id!), same: equals(TermsSchema, previewed as Terms, invitation.terms!) });
      return agrees(invitation);
    },
  };
}

function resultOf(result: Payment | Error) {
  if (result instanceof TollgateError) return { error: result.detail, code: result.code, unknown: result.unknown };
  if (result instanceof Error) return { error: String(result.stack) };
  return { payment: base64(toBinary(PaymentSchema, result)) };
}

const proposals = ({ messages }: Call) => messages.map((m) => fromBinary(PayRequestSchema, bytes(m))).map(({ id, terms }) => ({ id: id!, terms: terms! }));
const one = async (payment: Promise<Payment>) => [resultOf(await payment)];

async function each<T>(items: AsyncIterable<T> | Iterable<T>, text: (item: T) => string) {
  const results = [];
  for await (const item of items) results.push({ text: text(item) });
  return results;
}

const methods = {
  newId: async (client, call) => [{ text: formatId(client.newId(proposals(call)[0].terms)) }],
  pay: (client, call, signal) => one(client.pay(proposals(call)[0].id, proposals(call)[0].terms, signal)),
  payAll: async (client, call, signal) => (await client.payAll(proposals(call), signal)).map(resultOf),
  capturePart: (client, { id, amount }, signal) => one(client.capturePart(parseId(id), BigInt(amount), signal)),
  captureMore: (client, { id, hold, amount }, signal) => one(client.captureMore(parseId(id), parseId(hold), BigInt(amount), signal)),
  raise: (client, { id, hold, amount }, signal) => one(client.raise(parseId(id), parseId(hold), BigInt(amount), signal)),
  holds: (client, _, signal) => each(client.holds(0, signal), ({ id }) => formatId(id!)),
  lookUp: (client, { text }, signal) => each(client.lookUp(text, { signal }), (p) => `${p.shard} ${p.number}`),
  report: async (client, { amount }, signal) => each((await client.report(amount, signal)).accounts, (t) => `${t.account} ${t.in} ${t.out} ${t.credits} ${t.debits} ${t.closing}`),
  async call(client, { messages }, signal) {
    await client.call(fromBinary(RequestSchema, bytes(messages[0])).body, signal);
    return [];
  },
  /** Follows the feed from a cursor until the time is up. The last result is the next cursor. */
  async follow(client, { text: cursor }, signal) {
    const places: string[] = [];
    try {
      for await (const page of client.follow(cursor, signal)) {
        places.push(...page.postings.map((p) => `${p.shard} ${p.number}`));
        cursor = page.cursor;
      }
    } catch (error) {
      if (!signal.aborted) throw error;
    }
    return each([...places, cursor], String);
  },
  /** Takes member 1's lock, and writes its value. */
  async lock(client, { text, amount }, signal) {
    const resource = { owner: 1, name: "job" };
    const lease = await client.acquire(resource, { ttlMs: 1500, signal });
    try {
      await lease.put((await client.get(resource, signal)).version + 1n, Buffer.from(text), signal);
      await sleep(amount);
    } finally {
      await lease.release();
    }
    return [];
  },
} satisfies Record<string, (client: Client, call: Call, signal: AbortSignal) => Promise<object[]>>;

const clients = new Map<string, Client>();

async function perform(call: Call): Promise<object[]> {
  const signal = AbortSignal.timeout(call.timeoutMs);
  if (call.method !== "connect") return methods[call.method](clients.get(call.who)!, call, signal);
  const config = { servers: call.servers, credentials: loadCredentials(call.text), error() {}, ...voterOf(call) };
  clients.set(call.who, await Client.connect(config, signal));
  return [];
}

tapSockets();
watchStalls();
for await (const line of createInterface({ input: process.stdin })) {
  const call: Call = JSON.parse(line);
  perform(call).then(
    (results) => print({ number: call.number, results }),
    (error: Error) => print({ number: call.number, failure: resultOf(error) }),
  );
}
process.exit(0);
