import { randomBytes } from "node:crypto";
import { TollgateError } from "./errors.js";
import type { Standing, Value } from "./gen/tollgate/v1/clearing_pb.js";
import { Code, type Lease as Grant, ResourceSchema } from "./gen/tollgate/v1/types_pb.js";
import type { ResourceInit } from "./ids.js";
import type { Answer, Session } from "./session.js";
import { copyAs, strayName } from "./shape.js";

export interface LeaseOptions {
  /** How long the lease outlasts a holder that dies. The default is 10 s. */
  ttlMs?: number;
  /** Refuse with BUSY instead of waiting. */
  try?: boolean;
  /** Ends the wait. It has no say over the lease once that is granted. */
  signal?: AbortSignal;
  /** Told the caller's place in the queue, from 1, whenever the cluster reports it. */
  queued?(position: number): void;
}

type Sent = Pick<Answer, "sent" | "sentWall">;

const trustedShare = 0.99; // allows for a clock that runs 1% slower than the leader's
const timerSlackMs = 5;
const minRenewalGapMs = 20;
// A lease from the queue may be sure to last only a few seconds until it is renewed. That waits a little, so that a brief hold needs no renewal.
const acceptAfterMs = 100;

/**
 * The right to a resource for a time. It renews itself until it is released. A process
 * can be paused at any instant, so every write must carry the token.
 */
export class Lease {
  readonly token: bigint;
  /** From 0 to k-1 in a pool of k. */
  readonly slot: number;

  readonly #ending = new AbortController();
  readonly #onClose = () => this.#end("the client is closed");
  #expiry = -Infinity; // by performance.now(); the cluster cannot expire the lease before it
  #wallExpiry = -Infinity; // that clock stands still while a machine is suspended
  #timers: NodeJS.Timeout[] = [];

  constructor(
    private readonly session: Session,
    readonly resource: ResourceInit,
    private readonly ttlMs: number | undefined,
    grant: Grant,
    sent: Sent,
    queued = false,
  ) {
    this.token = grant.token;
    this.slot = grant.slot;
    session.closed.addEventListener("abort", this.#onClose);
    this.#extend(grant, sent, queued ? acceptAfterMs : Infinity);
  }

  /** Aborts before the lease can have expired. Reading it checks the clock, in case timers are late. */
  get signal(): AbortSignal {
    if (performance.now() >= this.#expiry || Date.now() >= this.#wallExpiry) this.#runOut();
    return this.#ending.signal;
  }

  /** Makes a payment conditional on the lease. Add it to the terms' fences. */
  get fence() {
    return { resource: this.resource, token: this.token };
  }

  /** Writes the resource's value. The version must be one more than the present one. */
  put(version: bigint, data: Uint8Array, signal?: AbortSignal): Promise<Value> {
    return this.#write({ version, data }, signal);
  }

  /** Is put for the value of the lease's own slot. */
  putSlot(version: bigint, data: Uint8Array, signal?: AbortSignal): Promise<Value> {
    return this.#write({ version, data, slot: this.slot }, signal);
  }

  /** Deletes the resource's value. That is a write too, and names the next version. */
  delete(version: bigint, signal?: AbortSignal): Promise<Value> {
    return this.#write({ version, delete: true }, signal);
  }

  /** Is delete for the value of the lease's own slot. */
  deleteSlot(version: bigint, signal?: AbortSignal): Promise<Value> {
    return this.#write({ version, delete: true, slot: this.slot }, signal);
  }

  async #write(write: { version: bigint; data?: Uint8Array; slot?: number; delete?: boolean }, signal?: AbortSignal): Promise<Value> {
    const { body } = await this.session.call({ case: "put", value: { ...this.fence, ...write } }, signal);
    return body.value as Value;
  }

  /** Aborts the lease's signal, and then ends the lease. If that fails, the lease runs out. */
  async release(signal?: AbortSignal): Promise<void> {
    this.#end("the lease was released");
    await this.session.call({ case: "release", value: this.fence }, signal);
  }

  // It counts from when the answered attempt was sent: the cluster cannot have stamped it before that.
  // That goes for both clocks, since the machine may have been suspended before the answer was read.
  #extend(grant: Grant, { sent, sentWall }: Sent, renewWithinMs = Infinity): void {
    const trusted = (Number(grant.validForUs) / 1000) * trustedShare - timerSlackMs;
    if (sent + trusted > this.#expiry) {
      this.#expiry = sent + trusted;
      this.#wallExpiry = sentWall + trusted;
    }
    this.#setTimers(renewWithinMs);
  }

  #setTimers(renewWithinMs = Infinity): void {
    const left = Math.min(this.#expiry - performance.now(), this.#wallExpiry - Date.now());
    this.#timers.forEach(clearTimeout);
    this.#timers = [setTimeout(() => this.#runOut(), Math.max(left, 0))];
    if (left / 3 >= minRenewalGapMs) this.#timers.push(setTimeout(() => this.#renew(), Math.min(left / 3, renewWithinMs)));
  }

  async #renew(): Promise<void> {
    try {
      const { body, ...sent } = await this.session.call({ case: "renew", value: { ...this.fence, ttlMs: this.ttlMs } }, this.signal);
      if (!this.signal.aborted) this.#extend(body.value as Grant, sent);
    } catch (error) {
      const ended = [Code.STALE_TOKEN, Code.NOT_HOLDER, Code.REVOKED];
      if (error instanceof TollgateError && ended.includes(error.code)) this.#end(`the lease was lost: ${error.detail}`);
      // After any other failure, what was granted still holds until it runs out, unless it is ended. Only a renewal would hear of that.
      if (!this.signal.aborted) this.#setTimers();
    }
  }

  #runOut(): void {
    this.#end("the lease ran out before it could be renewed");
  }

  #end(why: string): void {
    this.#timers.forEach(clearTimeout);
    this.session.closed.removeEventListener("abort", this.#onClose);
    this.#ending.abort(new Error(why));
  }
}

export async function acquire(session: Session, resource: ResourceInit, options: LeaseOptions): Promise<Lease> {
  resource = copyAs(ResourceSchema, resource); // or a caller that reused it would renew and release another lock
  const stray = strayName(options, ["ttlMs", "try", "signal", "queued"]);
  if (stray !== undefined) throw new TollgateError(Code.MALFORMED, false, `a lease has no option ${stray}`);
  const { ttlMs, signal } = options;
  const ticket = randomBytes(8).readBigUInt64BE() | 1n;
  let serial = 0n; // the ticket's highest, once an attempt has succeeded
  let position = 0;
  try {
    const waitLimitMs = options.try ? 0 : 2 ** 32 - 1;
    let answer = await session.call({ case: "acquire", value: { resource, ticket, ttlMs, waitLimitMs } }, signal);
    serial = answer.serial;
    for (;;) {
      const standing = answer.body.value as Standing;
      if (standing.lease) return new Lease(session, resource, ttlMs, standing.lease, answer, position > 0);
      position = standing.position;
      options.queued?.(position);
      answer = await session.call({ case: "await", value: { resource, ticket, wait: true, renews: true } }, signal);
    }
  } catch (error) {
    if (!(error instanceof TollgateError)) throw error;
    if (error.code === Code.NOT_WAITING) {
      throw new TollgateError(Code.NOT_WAITING, false, "lost its place in the queue, or was granted a lease that ended before it heard of it: acquire again");
    }
    if (position === 0 && !error.unknown) throw error;
    // A serial of zero stands for a new one, which also refuses any other attempt that the terminal
    // has on its way. If withdrawing fails, the cluster drops the silent waiter by itself.
    session.call({ case: "release", value: { resource, ticket, serial } }, AbortSignal.timeout(5000)).catch(() => {});
    if (position === 0 || !signal?.aborted) throw error.withFate(true);
    throw new TollgateError(Code.BUSY, true, `gave up waiting at place ${position} in the queue`);
  }
}
