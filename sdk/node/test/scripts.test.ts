// Runs the scripts of the Go client's core, which their README.md describes. It needs no cluster.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";
import { create } from "@bufbuild/protobuf";
import { Call, type RequestBody } from "../src/core/call.js";
import { Core, type Effects } from "../src/core/core.js";
import { Stream } from "../src/core/stream.js";
import { ReachSchema, WelcomeSchema } from "../src/gen/tollgate/v1/clearing_pb.js";
import { Code, Fate, type Problem, ProblemSchema } from "../src/gen/tollgate/v1/types_pb.js";

const folder = new URL("../../../../internal/clientcore/testdata/", import.meta.url);

const requests: Record<string, RequestBody> = {
  pay: { case: "pay", value: {} },
  fenced_pay: { case: "pay", value: { terms: { fences: [{}] } } },
  vote: { case: "vote", value: {} },
  cancel: { case: "cancel", value: {} },
  status: { case: "status", value: {} },
  explain: { case: "status", value: { detail: true } },
  watch: { case: "watch", value: {} },
  acquire: { case: "acquire", value: {} },
  await: { case: "await", value: {} },
  renew: { case: "renew", value: {} },
  release_token: { case: "release", value: { token: 1n } },
  release_ticket: { case: "release", value: { ticket: 1n } },
  put: { case: "put", value: {} },
};

/** The words of an event: "name=value", or "name" alone. */
type Options = Record<string, string | undefined>;

function problemOf(o: Options): Problem | undefined {
  const name = o.unknown ?? o.refused;
  if (!name) return undefined;
  const code = Code[name.toUpperCase() as keyof typeof Code];
  assert.ok(code, `no such code: ${name}`);
  const fate = o.unknown ? Fate.UNKNOWN : Fate.REFUSED;
  return create(ProblemSchema, { fate, code, retryAfterMs: Number(o.hint ?? 0), fromShard: "from_shard" in o, willRecall: "will_recall" in o, current: BigInt(o.current ?? 0) });
}

/** The driver that a script describes, for one client. */
class Player implements Effects {
  readonly #core: Core;
  readonly #streams = new Map<string, Stream>(); // the newest to each address
  readonly #calls = new Map<string, Call>();
  readonly #names = new Map<Call, string>();
  #now = 0;
  #wakeAt = Infinity;
  #random = 0;
  #pinged?: Stream[]; // while idling: those not yet answered

  constructor(
    o: Options,
    private readonly lines: string[],
  ) {
    const settings = { servers: o.servers!.split(","), onlyThese: "only_these" in o, first: o.first, listens: "listens" in o, standby: "standby" in o };
    this.#core = new Core({ ...settings, keepsTime: "keeps_time" in o, epoch: BigInt(o.epoch ?? 0), random: () => this.#random }, this);
  }

  play([event, subject, kind]: string[], o: Options): void {
    const [core, now, stream, call] = [this.#core, this.#now, this.#streams.get(subject)!, this.#calls.get(subject)!];
    const numbers = (list?: string) => list?.split(",").map(Number);
    const reach = o.missing ? create(ReachSchema, { missing: numbers(o.missing), instead: o.instead?.split(","), cutOff: "cut_off" in o }) : undefined;
    const hints = { window: Number(o.window ?? 0), behindMs: Number(o.behind ?? 0), reach, leave: "leave" in o, recall: "recall" in o };
    const welcome = (servers: string[]) =>
      create(WelcomeSchema, { server: Number(o.server ?? subject.slice(1)), servers, leaders: numbers(o.leaders), standbys: numbers(o.standbys), draining: "draining" in o });
    switch (event) {
      case "random":
        this.#random = Number(subject);
        return;
      case "connect":
        return core.connect(now);
      case "opened":
        return core.opened(now, stream, { ...hints, welcome: welcome((o.servers ?? "s1,s2,s3,s4").split(",")) });
      case "failed":
        return core.failed(now, stream, problemOf(o));
      case "heard":
        return core.heard(now, stream, { ...hints, takeOver: "take_over" in o, check: "check" in o, moveTo: o.move_to, invited: "invited" in o, welcome: o.servers ? welcome(o.servers.split(",")) : undefined });
      case "broken":
        return core.broken(now, stream);
      case "call":
        return this.#call(subject, new Call(requests[kind]), o);
      case "answer": {
        const { stream, tag } = call;
        core.heard(now, stream!, hints);
        return core.answered(now, stream!, tag, { problem: problemOf(o), pending: "pending" in o, more: "more" in o });
      }
      case "cancel":
        return core.cancel(now, call);
      case "close":
        return core.close(now);
      case "stall":
        this.#now += Number(subject);
        return;
      case "wait":
        return this.#wait(now + Number(subject));
      case "idle":
        this.#pinged = [];
        this.#wait(now + Number(subject));
        this.#pinged = undefined;
        return;
      case "asleep":
        return this.#say(`asleep ${this.#wakeAt === Infinity}`);
    }
    assert.fail(`no such event: ${event}`);
  }

  #call(name: string, call: Call, o: Options): void {
    call.follows = "follows" in o;
    call.patience = Number(o.patience ?? Infinity);
    this.#calls.set(name, call);
    this.#names.set(call, name);
    if (!o.once) return this.#core.start(this.#now, call);
    const sent = this.#core.startOnce(this.#now, this.#streams.get(o.once)!, call);
    if (!sent) this.#say(`not sent ${name}`);
  }

  #wait(until: number): void {
    while (this.#wakeAt <= until) {
      this.#now = Math.max(this.#now, this.#wakeAt);
      this.#wakeAt = Infinity;
      this.#core.tick(this.#now);
      for (let s = this.#pinged?.shift(); s; s = this.#pinged?.shift()) this.#core.heard(this.#now, s, { reach: s.reach });
    }
    this.#now = until;
  }

  #say(effect: string): void {
    this.lines.push(`> ${Math.floor(this.#now)} ${effect}`);
  }

  connect(s: Stream, limit: number): void {
    assert.equal(limit, 16_000);
    this.#streams.set(s.address, s);
    this.#say(`connect ${s.address}${s.standbyFor ? ` standby_for=${s.standbyFor}` : ""}${s.connectWithin ? ` within=${Math.floor(s.connectWithin)}` : ""}`);
  }

  send(s: Stream, _: number, call: Call): void {
    const detail = call.pending ? " status" : call.numbered ? ` serial=${call.serial}` : "";
    this.#say(`send ${this.#names.get(call)} ${s.address}${detail}`);
  }

  done(call: Call): void {
    const how = call.problem ? `${call.unknown ? "unknown" : "refused"}=${Code[call.problem.code].toLowerCase()}` : "ok";
    this.#say(`done ${this.#names.get(call)} ${how}`);
  }

  lost = (s: Stream, call: Call) => this.#say(`lost ${this.#names.get(call)} ${s.address}`);
  ping = (s: Stream) => (this.#pinged ? this.#pinged.push(s) : this.#say(`ping ${s.address}`));
  hello = (s: Stream) => this.#say(`hello ${s.address} ${s.standbyFor ? `standby_for=${s.standbyFor}` : s.standbyAt ? `listen standby_at=${s.standbyAt}` : "listen"}`);
  keepAlive = (s: Stream, times: number) => this.#say(`keepalive ${s.address} times=${times}`);
  close = (s: Stream) => this.#say(`close ${s.address}`);

  wake(at: number): void {
    this.#wakeAt = at;
  }
}

/** Returns the script with the effects that each event really had. */
function run(script: string[]): string[] {
  const lines: string[] = [];
  let player: Player | undefined;
  for (const line of script.filter((line) => !line.startsWith(">"))) {
    lines.push(line);
    const words = line.trim().split(/\s+/);
    const options = Object.fromEntries(words.slice(1).map((word) => word.split("=")));
    if (words[0] === "client") player = new Player(options, lines);
    else if (words[0] !== "" && words[0] !== "#") player!.play(words, options);
  }
  return lines;
}

function read(name: string): string {
  const bytes = readFileSync(new URL(name, folder));
  return (name.endsWith(".gz") ? gunzipSync(bytes) : bytes).toString();
}

const names = readdirSync(folder).filter((name) => name.endsWith(".txt") || name.endsWith(".txt.gz"));
assert.notEqual(names.length, 0, "there are no scripts");
for (const name of names) {
  test(name, () => {
    const want = read(name).split("\n");
    const got = run(want);
    for (let i = 0; i < Math.max(got.length, want.length); i++) assert.equal(got[i], want[i], `${name}:${i + 1}: got "${got[i]}", want "${want[i]}"`);
  });
}

test("an id's time counts on from the last that was heard", () => {
  const settings = { servers: ["s1"], listens: false, standby: false, epoch: 10n ** 15n, random: () => 0 };
  const core = new Core(settings, new Player({ servers: "s1" }, []));
  const s = new Stream("s1");
  core.opened(1000, s, { welcome: create(WelcomeSchema), time: 50_000n });
  assert.equal(core.idTime(3000), 52_000n);
  core.heard(4000, s, {});
  assert.equal(core.idTime(4000), 53_000n, "after a batch with no time");
  core.heard(5000, s, { time: 9000n });
  assert.equal(core.idTime(6000), 55_000n, "after a lower time, which may have lain unread");
  core.heard(6000, s, { time: 10_000n });
  assert.equal(core.idTime(6000), 10_000n, "after another that agrees");
});

test("a guess is taken only for want of better", () => {
  const core = new Core({ servers: ["s1"], listens: false, standby: false, epoch: 0n, random: () => 0 }, new Player({ servers: "s1" }, []));
  const s = new Stream("s1");
  for (const line of readFileSync(new URL("guesses.times", folder), "utf8").trim().split("\n")) {
    const [event, at, sent, kind, want] = line.split(" ");
    const batch = { time: BigInt(sent), timeIsGuess: kind === "guess" };
    if (event === "opened") core.opened(Number(at), s, { ...batch, welcome: create(WelcomeSchema) });
    else core.heard(Number(at), s, batch);
    assert.equal(core.idTime(Number(at)), BigInt(want), line);
  }
});
