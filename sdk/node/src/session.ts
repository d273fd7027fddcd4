import { setMaxListeners } from "node:events";
import type { Credentials } from "./credentials.js";
import { TollgateError } from "./errors.js";
import type { Welcome } from "./gen/tollgate/v1/clearing_pb.js";
import { Code } from "./gen/tollgate/v1/types_pb.js";
import { backoff, sleep, unlessAborted } from "./signals.js";
import { type Greeted, Standby } from "./standby.js";
import { type Answer, type Invited, type RequestBody, Stream } from "./stream.js";
import { Throttle } from "./throttle.js";

// gRPC for Node sends no TCP keepalives, so an idle listener pings, on its standby too.
const probeEveryMs = 10_000;
// A server that says only "unavailable" for this long may be cut off from the rest.
const firstPatienceMs = 1500;

/** Keeps a stream to some server, and repeats requests until they are answered. */
export class Session {
  welcome?: Welcome;

  readonly #closing = new AbortController();
  readonly closed = this.#closing.signal;
  readonly #prober?: NodeJS.Timeout;
  readonly #throttle = new Throttle();
  #stream?: Stream;
  #standby?: Standby; // for that stream, if the client listens
  #search?: Promise<Stream | undefined>;
  #tried?: string;
  #failure = "not sent";
  #failingSince?: number;
  #moves = 0;
  #serial = 0n; // of the last attempt to acquire

  constructor(
    private readonly servers: string[],
    private readonly credentials: Credentials,
    private readonly invited?: Invited,
  ) {
    setMaxListeners(0, this.closed);
    if (invited) this.#prober = setInterval(() => this.#probe(), probeEveryMs);
  }

  close(): void {
    this.#closing.abort(new Error("the client is closed"));
    clearInterval(this.#prober);
    this.#throttle.close();
    this.#standby?.take()?.stream.close();
    this.#stream?.close();
  }

  /** Sends a request until it has a result, is refused for a lasting reason, or the signal aborts. */
  async call(body: RequestBody, signal?: AbortSignal): Promise<Answer> {
    // Once an attempt's fate is unknown, the call's is. Otherwise: attempt 1 is lost
    // and commits, attempt 2 is refused, and the caller pays again under a new id.
    let unknown = false;
    for (let failures = 0; ; failures++) {
      let stream: Stream | undefined;
      const attempt = async () => {
        stream = await this.connection(signal);
        const answer = await unlessAborted(stream.send(this.#numbered(body)), signal, this.closed);
        if (!answer) throw new TollgateError(Code.UNAVAILABLE, true, `gave up waiting for ${stream.address}`);
        return answer;
      };
      try {
        // What may be under way is never held back: finishing goes before starting.
        const answer = await (unknown ? attempt() : this.#throttle.run(body, signal, attempt));
        [this.#failingSince, this.#moves] = [undefined, 0];
        return answer;
      } catch (error) {
        if (!(error instanceof TollgateError)) throw error;
        unknown ||= error.unknown;
        // The step grows, since another process with this identity and a faster clock may keep raising the mark.
        if (error.code === Code.STALE_SERIAL) this.#raiseSerial(error.current + BigInt(Math.round(2000 * backoff(failures))));
        let moved = false; // and then the outage may be that server's alone
        if (error.fromShard) [this.#failingSince, this.#moves] = [undefined, 0];
        else if (stream && error.code === Code.UNAVAILABLE && !signal?.aborted) moved = this.#doubt(stream);
        if (!error.passing || !(await sleep((moved ? 0 : error.retryAfterMs) + backoff(failures), signal, this.closed))) {
          throw error.withFate(unknown);
        }
      }
    }
  }

  /** Gives an attempt to acquire, or to withdraw, its serial. So one that was abandoned is refused if it arrives late. */
  #numbered(body: RequestBody): RequestBody {
    if (body?.case !== "acquire" && !(body?.case === "release" && body.value.ticket)) return body;
    this.#serial++;
    this.#raiseSerial(BigInt(Date.now()) * 1000n);
    return { case: body.case, value: { ...body.value, serial: this.#serial } } as RequestBody;
  }

  #raiseSerial(least: bigint): void {
    if (least > this.#serial) this.#serial = least;
  }

  /** Returns the stream in use, waiting for one if need be. */
  async connection(signal?: AbortSignal): Promise<Stream> {
    if (!signal?.aborted && !this.closed.aborted) {
      this.#promote();
      if (this.#stream?.usable) return this.#stream;
      this.#search ??= this.#findServer().finally(() => (this.#search = undefined));
      const stream = await unlessAborted(this.#search, signal, this.closed);
      if (stream) return stream;
    }
    throw new TollgateError(Code.UNAVAILABLE, false, this.closed.aborted ? "the client is closed" : `gave up: ${this.#failure}`);
  }

  #probe(): void {
    this.#stream?.probe();
    this.#standby?.probe();
  }

  /** Puts the standby, if there is one, in place of a stream that is lost. */
  #promote(): void {
    const next = this.#stream?.usable ? undefined : this.#standby?.take();
    if (!next) return;
    next.stream.listen(this.invited!);
    this.#use(next);
  }

  // If a shard is down, moving cures nothing, so each further move waits twice as long.
  /** Says whether the stream was left. */
  #doubt(stream: Stream): boolean {
    if (!stream.usable) return false;
    this.#failingSince ??= performance.now();
    if (performance.now() - this.#failingSince < firstPatienceMs << Math.min(this.#moves, 4)) return false;
    this.#moves++;
    stream.retire();
    return true;
  }

  async #findServer(): Promise<Stream | undefined> {
    for (let failures = 0; ; ) {
      for (const address of this.#candidates()) {
        if (failures > 3) await sleep(backoff(failures - 4), this.closed);
        if (this.closed.aborted) return undefined;
        try {
          return await this.#connect(address, Math.min(1000 * 1.5 ** failures, 8000));
        } catch (error) {
          if (!(error instanceof TollgateError)) throw error;
          if (error.code === Code.REVOKED || (!this.welcome && !error.passing)) throw error;
          this.#failure = error.detail;
          failures++;
        }
      }
    }
  }

  async #connect(address: string, limitMs: number): Promise<Stream> {
    this.#tried = address;
    const stream = new Stream(address, this.credentials, { invited: this.invited });
    const welcome = await unlessAborted(stream.welcome, AbortSignal.timeout(Math.round(limitMs)), this.closed);
    if (!welcome) {
      stream.close();
      throw new TollgateError(Code.UNAVAILABLE, false, `${address} did not answer in time`);
    }
    this.#use({ stream, welcome });
    return stream;
  }

  #use({ stream, welcome }: Greeted): void {
    const first = !this.welcome;
    [this.welcome, this.#stream, this.#tried] = [welcome, stream, stream.address];
    [this.#failingSince, this.#failure] = [undefined, "not sent"];
    if (!this.invited) return;
    this.#standby = new Standby({ stream, welcome }, this.credentials, first);
    // A listener with no standby comes back unasked, at a random moment so that not all come at once.
    // Only revocation can make that fail, and the next call reports it.
    stream.lost
      .then(() => this.#promote())
      .then(() => sleep(Math.random() * 200, this.closed))
      .then(() => this.connection())
      .catch(() => {});
  }

  /** The known servers in random order, with the one tried last at the end. */
  #candidates(): string[] {
    return [...new Set([...this.servers, ...(this.welcome?.servers ?? [])])]
      .map((address) => ({ address, rank: address === this.#tried ? 1 : Math.random() }))
      .sort((a, b) => a.rank - b.rank)
      .map(({ address }) => address);
  }
}
