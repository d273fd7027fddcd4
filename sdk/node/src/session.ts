import { create, fromBinary } from "@bufbuild/protobuf";
import { Connection, encodeRequest, type Met } from "./connection.js";
import { Call, finishes, heldBack, noServer, type RequestBody, unanswered } from "./core/call.js";
import { Core, type Effects, type Settings } from "./core/core.js";
import type { Stream } from "./core/stream.js";
import { type Credentials, withdrawalsIn } from "./credentials.js";
import { TollgateError } from "./errors.js";
import { type Invitation, RequestSchema, type Response, type ServerBatch, type Welcome, type Withdrawals } from "./gen/tollgate/v1/clearing_pb.js";
import { endsInTime, onAbort } from "./signals.js";
import { Timer } from "./timers.js";
import { Turns } from "./turns.js";
import { withWithdrawals } from "./withdrawals.js";
import { Code, type Payment, type Problem, ProblemSchema, State } from "./gen/tollgate/v1/types_pb.js";

const renewalCheckMs = 2000;
// These bound the calls that one decideAll has begun and not finished, and that it begins in one turn of the event loop.
const [mostUnderWay, startedAtOnce] = [16_384, 512];
// These keep or give back a lock, so they do not wait behind a burst of other calls.
const neverPaced = new Set<string | undefined>(["renew", "await", "release"]);
// A time that a server sent needs no confirming for this long, which is the shortest window that a cluster can have.
const freshForMs = 1000;
// Closing waits this long for releases.
const closeWithinMs = 1000;

/** A result, with the serial of its attempt and when that was sent, by performance.now() and by Date.now(). */
export interface Answer {
  body: Response["body"];
  serial: bigint;
  sent: number;
  sentWall: number;
}

/** A call, with its request and its caller. One without a request only waits for a server. */
class Job extends Call {
  readonly #encoded: Uint8Array;
  result: Response["body"] = { case: undefined }; // the latest
  sentWall = 0; // of the latest attempt
  digest: Uint8Array = new Uint8Array(); // of the payment in the answer to the request itself, and not to a later question about its id
  finish!: () => void;
  asksTime = false; // it has no request, and waits for a server to give the time

  constructor(readonly request?: RequestBody) {
    super(request);
    this.#encoded = encodeRequest(request);
  }

  /** Closing does not cancel it. */
  get releases(): boolean {
    return this.request?.case === "release";
  }

  /** The request as it was at the call, whatever its caller has changed since. */
  get asSent(): RequestBody {
    return fromBinary(RequestSchema, this.#encoded).body;
  }

  /** What the next attempt sends. */
  get message(): Uint8Array {
    if (this.pending) return encodeRequest({ case: "status", value: { id: (this.result.value as Payment).id, wait: true } });
    if (!this.numbered) return this.#encoded;
    // Protobuf merges a field that comes twice.
    return Buffer.concat([this.#encoded, encodeRequest({ case: this.request!.case, value: { serial: this.serial } } as RequestBody)]);
  }
}

/** Drives the core: it gives it sockets, a timer and a clock, and turns its calls into promises. */
export class Session {
  /** Whether its streams listen for its member too. Set it before `open`. */
  forMember = false;
  /** If set, its streams ask for previews. Set it before `open`. */
  previewed?: (preview: Invitation) => void;
  readonly #closing = new AbortController();
  readonly closed = this.#closing.signal;
  /** Each live lease says until when, by performance.now(), the event loop may be kept busy. */
  readonly leases = new Set<{ readonly sparesUntil: number }>();

  readonly #core: Core;
  readonly #met: Met;
  readonly #renewals: NodeJS.Timeout;
  #given: Credentials; // the newest, without what doors have added
  #learnt?: Withdrawals;
  readonly #connections = new Map<Stream, Connection>();
  readonly #openingLimits = new Map<Stream, NodeJS.Timeout>();
  readonly #askingTime = new WeakMap<Stream, number[]>(); // the tags of jobs that wait for a stream's next batch
  readonly #jobs = new Set<Job>(); // that closing ends at once
  readonly #releases = new Set<Promise<unknown>>(); // that it waits for
  readonly #turns = new Map<string | undefined, Turns>(); // each kind of call that finishes work has its own, and the rest share one
  #shut?: Promise<void>;
  #coreClosed = false;
  #timeHeardWall = 0;
  #timer?: Timer;
  #failure?: string; // why the last server could not be reached

  constructor(
    { servers, onlyThese }: Pick<Settings, "servers" | "onlyThese">,
    private readonly credentials: Credentials,
    private readonly invited?: (invitation: Invitation) => void,
  ) {
    this.#met = { generation: 0, credentials };
    this.#given = credentials;
    this.#renewals = setInterval(() => this.#followRenewal(), renewalCheckMs).unref();
    const epoch = BigInt(Math.round(Date.now() - performance.now())) * 1000n;
    const effects: Effects = {
      connect: (s, limit) => this.#connect(s, limit),
      send: (s, tag, call) => this.#send(s, tag, call as Job),
      done: (call) => this.#end(call as Job),
      ping: (s) => this.#connections.get(s)!.ping(),
      hello: (s) => this.#connections.get(s)!.hello(s.hello(!!invited)),
      keepAlive: (s, times) => this.#connections.get(s)!.keepAlive(times),
      close: (s) => this.#disconnect(s),
      wake: (at) => this.#wake(at),
    };
    this.#core = new Core({ servers, onlyThese, listens: !!invited, standby: !!invited, keepsTime: true, epoch, wall: () => Date.now(), random: () => Math.random() }, effects);
  }

  /** What the server in use, or used last, first said. */
  get welcome(): Welcome {
    return this.#core.welcome!;
  }

  get idTime(): bigint {
    return this.#core.idTime(performance.now());
  }

  /** Is like idTime, but first asks a server unless one has just given the time. */
  async freshTime(signal?: AbortSignal): Promise<bigint> {
    if (!this.#timeIsFresh) {
      const job = new Job();
      job.asksTime = true;
      await this.#run(job, signal).catch((error: TollgateError) => {
        throw error.withFate(false); // only pings were sent
      });
    }
    return this.idTime;
  }

  /** Goes by the wall clock too, because the monotonic one stands still while a machine is suspended. */
  get #timeIsFresh(): boolean {
    const heardAt = this.#core.idTimeHeardAt ?? -Infinity;
    return Math.max(performance.now() - heardAt, Math.abs(Date.now() - this.#timeHeardWall)) < freshForMs;
  }

  /** Ends every call but the releases, which leases and waiters begin as `closed` aborts. It leaves the servers once those have ended. */
  async close(): Promise<void> {
    if (!this.closed.aborted) {
      this.#jobs.forEach((job) => this.#core.cancel(performance.now(), job));
      this.#closing.abort(new Error("the client is closed"));
      this.#shut = this.#shutDown();
    }
    await this.#shut;
  }

  async #shutDown(): Promise<void> {
    clearInterval(this.#renewals);
    if (this.#releases.size > 0) {
      this.#connections.forEach((connection) => connection.flush()); // the program may exit without waiting
      await endsInTime(Promise.allSettled(this.#releases), closeWithinMs);
    }
    this.#coreClosed = true;
    this.#core.close(performance.now());
    this.#timer?.clear();
  }

  /** Waits for a server. */
  async open(signal?: AbortSignal): Promise<void> {
    await this.#run(new Job(), signal);
  }

  /** Sends a request until it has a result, is refused for a lasting reason, or the signal aborts. */
  async call(body: RequestBody, signal?: AbortSignal): Promise<Answer> {
    const turn = this.#turnOf(body, signal);
    if (turn) await turn;
    const job = new Job(body);
    const answer = this.#run(job, signal);
    if (!job.releases) return answer;
    this.#releases.add(answer);
    return answer.finally(() => this.#releases.delete(answer));
  }

  /** Is like call, but follows a payment that is pending until its outcome. */
  decide(body: RequestBody, signal?: AbortSignal): Promise<Payment> {
    return this.#turnOf(body, signal)?.then(() => this.#decideNow(body, signal)) ?? this.#decideNow(body, signal);
  }

  /** Returns what a call must wait for, if it is part of a burst. */
  #turnOf(body: RequestBody, signal?: AbortSignal): Promise<void> | undefined {
    if (neverPaced.has(body?.case) || signal?.aborted) return undefined;
    const kind = finishes(body) ? body?.case : undefined;
    if (!this.#turns.has(kind)) this.#turns.set(kind, new Turns(startedAtOnce));
    return this.#turns.get(kind)!.take()?.then(() => {
      if (signal?.aborted) throw new TollgateError(heldBack.code, false, heldBack.message);
    });
  }

  #decideNow(body: RequestBody, signal?: AbortSignal): Promise<Payment> {
    return new Promise((resolve, reject) => {
      this.decideAll(1, () => body, (_, result) => (result instanceof TollgateError ? reject(result) : resolve(result)), signal).catch(reject);
    });
  }

  /** Is decide for so many requests, with one promise between them. It calls `done` once for each, and that must not throw. */
  async decideAll(count: number, bodyOf: (index: number) => RequestBody, done: (index: number, result: Payment | TollgateError) => void, signal?: AbortSignal): Promise<void> {
    const underWay = new Map<Job, number>();
    const restored: Promise<void>[] = [];
    const ended: Job[] = [];
    let wake = () => {};
    const cancel = () => underWay.forEach((_, job) => this.#core.cancel(performance.now(), job));
    const start = (index: number) => {
      const job = new Job(bodyOf(index));
      this.#checkMayStart(job, signal);
      job.follows = true;
      job.finish = () => {
        ended.push(job);
        wake();
      };
      underWay.set(job, index);
      return job;
    };
    const forget = onAbort(signal, cancel);
    for (let next = 0; next < count || underWay.size > 0; ) {
      for (const end = Math.min(count, next + startedAtOnce); next < end && underWay.size < mostUnderWay; next++) {
        try {
          this.#start(start(next));
        } catch (error) {
          if (!(error instanceof TollgateError)) throw error;
          done(next, error);
        }
      }
      // Between two runs of starts, sockets are read and written.
      if (next < count && underWay.size < mostUnderWay) await new Promise(setImmediate);
      else if (ended.length === 0 && underWay.size > 0) await new Promise<void>((resolve) => (wake = resolve));
      for (const job of ended.splice(0)) {
        const index = underWay.get(job)!;
        underWay.delete(job);
        const payment = job.result.value as Payment;
        const tell = (result: Payment | TollgateError) => done(index, result);
        if (job.problem) tell(this.#explain(job, job.problem));
        else if (payment.state === State.ABORTED || job.request?.case === "status" || Buffer.compare(payment.digest, job.digest) === 0) tell(payment);
        else restored.push(this.#afterOtherTerms(job.asSent, signal).then(tell, (error: TollgateError) => tell(error.withFate(true))));
      }
    }
    forget();
    await Promise.all(restored);
  }

  /** Is for a request that was pending, followed its id, and came to an outcome with another digest. A restore or an accepted loss took its payment, and the id has been proposed again. */
  async #afterOtherTerms(body: RequestBody, signal?: AbortSignal): Promise<Payment> {
    // Another till may have repeated it, which changes the digest too. The cluster compares the terms.
    if (body?.case === "pay") return this.decide(body, signal);
    const code = body?.case === "vote" && body.value.digest?.length ? Code.WRONG_DIGEST : Code.ID_REUSED;
    throw new TollgateError(code, true, "the payment was lost, and its id now has other terms: ask the operator whether the first committed");
  }

  async #run(job: Job, signal?: AbortSignal): Promise<Answer> {
    this.#checkMayStart(job, signal);
    const forget = onAbort(signal, () => this.#core.cancel(performance.now(), job));
    await new Promise<void>((resolve) => {
      job.finish = resolve;
      this.#start(job);
    });
    forget();
    if (job.problem) throw this.#explain(job, job.problem);
    return { body: job.result, serial: job.serial, sent: job.since, sentWall: job.sentWall };
  }

  #checkMayStart(job: Job, signal?: AbortSignal): void {
    if (this.closed.aborted && !job.releases) throw new TollgateError(Code.UNAVAILABLE, false, "the client is closed");
    if (signal?.aborted) throw new TollgateError(Code.UNAVAILABLE, false, "gave up before sending");
  }

  #start(job: Job): void {
    if (!job.releases) this.#jobs.add(job);
    this.#core.start(performance.now(), job);
  }

  #end(job: Job): void {
    this.#jobs.delete(job);
    job.finish();
  }

  #explain(job: Job, problem: Problem): TollgateError {
    let detail = problem.message;
    if (problem === unanswered) detail += ` from ${job.stream!.address}`;
    if (problem === noServer && this.#failure) detail += ` (${this.#failure})`;
    if (this.closed.aborted) detail += ": the client is closed";
    return new TollgateError(problem.code, job.unknown, detail, problem.retryAfterMs, problem.fromShard, problem.current);
  }

  #currentCredentials(): Credentials {
    const renewed = this.credentials.renewed?.();
    if (renewed && renewed !== this.#given) {
      this.#given = renewed;
      this.#use(withWithdrawals(renewed, this.#learnt));
    }
    return this.#met.credentials;
  }

  #use(credentials: Credentials): void {
    this.#met.credentials = credentials;
    this.#met.session = undefined;
  }

  /** Then leaves even the door that told it, since a thief could show its own revocation. */
  #learn(told: Withdrawals): void {
    const informed = withWithdrawals(this.#met.credentials, told);
    if (informed === this.#met.credentials) return;
    this.#learnt = told;
    this.#use(informed);
  }

  /** Leaves each stream that has earlier credentials, as if its server had asked that: it answers what it has taken. */
  #followRenewal(): void {
    const current = this.#currentCredentials();
    // The newest goes first, so that the second stream has gone before calls would move to it.
    for (const [s, connection] of [...this.#connections].reverse()) {
      if (!s.welcome || connection.credentials === current || !this.#connections.has(s)) continue;
      connection.credentials = current; // so that it is left only once
      this.#core.leave(performance.now(), s);
    }
  }

  #connect(s: Stream, limit: number): void {
    const received = (batch: ServerBatch) => this.#receive(s, batch);
    const ended = (why: Problem) => (s.welcome ? this.#core.broken(performance.now(), s) : this.#failed(s, why));
    const connection = new Connection(s.address, this.#currentCredentials(), this.#met, received, ended, () => s.arriving(performance.now()), s.connectWithin);
    connection.hello({ ...s.hello(!!this.invited), forMember: this.forMember, previews: !!this.previewed, knownWithdrawals: withdrawalsIn(connection.credentials) });
    this.#connections.set(s, connection);
    this.#openingLimits.set(s, setTimeout(() => this.#failed(s, unavailable(`${s.address} did not answer in time`)), limit));
  }

  #failed(s: Stream, why: Problem): void {
    if (!s.standbyFor) this.#failure = why.message;
    this.#core.failed(performance.now(), s, why);
  }

  #disconnect(s: Stream): void {
    this.#endOpening(s);
    this.#connections.get(s)!.close();
    this.#connections.delete(s);
  }

  #endOpening(s: Stream): void {
    clearTimeout(this.#openingLimits.get(s));
    this.#openingLimits.delete(s);
  }

  #send(s: Stream, tag: number, job: Job): void {
    job.sentWall = Date.now();
    if (job.request) this.#connections.get(s)!.send(tag, job.message);
    else if (job.asksTime) this.#askTime(s, tag);
    else queueMicrotask(() => this.#core.answered(performance.now(), s, tag, {}));
  }

  /** Pings, since every batch from a server has the time. */
  #askTime(s: Stream, tag: number): void {
    if (!this.#askingTime.has(s)) {
      this.#askingTime.set(s, []);
      this.#connections.get(s)!.ping();
    }
    this.#askingTime.get(s)!.push(tag);
  }

  /** Follows each batch, once the core has heard it. */
  #noteTime(now: number, s: Stream): void {
    if (this.#core.idTimeHeardAt === now) this.#timeHeardWall = Date.now();
    const tags = this.#askingTime.get(s);
    if (!tags) return;
    this.#askingTime.delete(s);
    const problem = this.#timeIsFresh ? undefined : unavailable(`${s.address} could not give the cluster's time`);
    for (const tag of tags) this.#core.answered(now, s, tag, { problem });
  }

  #receive(s: Stream, batch: ServerBatch): void {
    const now = performance.now();
    if (batch.welcome?.withdrawals) this.#learn(batch.welcome.withdrawals);
    if (s.welcome) this.#core.heard(now, s, { ...batch, invited: batch.invitations.length > 0 });
    else if (!batch.welcome) return this.#failed(s, unavailable(`${s.address} sent no welcome`));
    else {
      this.#endOpening(s);
      this.#failure = batch.leave ? `${s.address} is stopping or draining` : undefined;
      this.#core.opened(now, s, batch);
    }
    this.#noteTime(now, s);
    for (const { tag, body, more } of batch.responses) {
      const job = s.call(Number(tag)) as Job | undefined;
      const problem = body.case === "problem" ? body.value : undefined;
      if (job && !problem) job.result = body;
      if (job && !job.pending && body.case === "payment") job.digest = body.value.digest;
      const pending = body.case === "payment" && body.value.state === State.PENDING;
      this.#core.answered(now, s, Number(tag), { problem, pending, more });
    }
    if (this.closed.aborted) return;
    for (const preview of batch.previews) this.previewed?.(preview);
    // A client that is so short of time that it comes to an invitation too late must spend that time on the others.
    for (const invitation of batch.invitations) {
      if (performance.now() - now <= (invitation.remainingMs || Infinity)) this.invited?.(invitation);
    }
  }

  #wake(at: number): void {
    this.#timer?.clear();
    if (this.#coreClosed) return;
    // Node's timers can fire a little early by this clock.
    const fire = () => (performance.now() < at ? this.#wake(at) : this.#core.tick(performance.now()));
    this.#timer = new Timer(fire, at - performance.now());
  }
}

function unavailable(message: string): Problem {
  return create(ProblemSchema, { code: Code.UNAVAILABLE, message });
}
