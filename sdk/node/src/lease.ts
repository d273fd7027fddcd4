import { randomBytes } from "node:crypto";
import { enforce, leaseSignatures } from "./arguments.js";
import { TollgateError } from "./errors.js";
import type { Standing, Value } from "./gen/tollgate/v1/clearing_pb.js";
import { Code, type Lease as Grant } from "./gen/tollgate/v1/types_pb.js";
import type { ResourceInit } from "./ids.js";
import { aloneMs, Release } from "./release.js";
import type { Session } from "./session.js";
import { onAbort } from "./signals.js";
import { Term } from "./term.js";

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

/**
 * The right to a resource for a time. It renews itself until it is released. A process
 * can be paused at any instant, so every write must carry the token.
 */
export class Lease {
  static {
    enforce(this.prototype, leaseSignatures);
  }

  readonly token: bigint;
  /** From 0 to k-1 in a pool of k. */
  readonly slot: number;

  readonly #term: Term;

  constructor(
    private readonly session: Session,
    readonly resource: ResourceInit,
    grant: Grant,
    term: Term,
  ) {
    this.token = grant.token;
    this.slot = grant.slot;
    this.#term = term;
  }

  /** Aborts before the lease can have expired. Reading it checks the clock, in case timers are late. */
  get signal(): AbortSignal {
    return this.#term.signal;
  }

  /** Makes a payment conditional on the lease. Add it to the terms' fences. */
  get fence() {
    return { resource: { ...this.resource }, token: this.token };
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

  /**
   * Aborts the lease's signal, and then ends the lease. If that fails, the lease runs out.
   * A signal bounds only the wait for the answer, so it may have aborted already, or be the lease's own.
   */
  async release(signal?: AbortSignal): Promise<void> {
    this.#term.end("the lease was released");
    const release = new Release(this.session, this.fence);
    const hasNotGivenUp = signal?.aborted && signal.reason === this.signal.reason;
    await (hasNotGivenUp ? release.wait(AbortSignal.timeout(aloneMs)) : release.wait(signal));
  }
}

export async function acquire(session: Session, resource: ResourceInit, options: LeaseOptions): Promise<Lease> {
  const { ttlMs, signal } = options;
  const ticket = randomBytes(8).readBigUInt64BE() | 1n;
  let serial = 0n; // the ticket's highest, once an attempt has succeeded
  let position = 0;
  // A serial of zero stands for a new one, which also refuses any other attempt that the terminal
  // has on its way. If withdrawing fails, the cluster drops the silent waiter by itself.
  const withdraw = () => new Release(session, { resource, ticket, serial });
  const forget = onAbort(session.closed, withdraw);
  try {
    const waitLimitMs = options.try ? 0 : 2 ** 32 - 1;
    let answer = await session.call({ case: "acquire", value: { resource, ticket, ttlMs, waitLimitMs } }, signal);
    const tripMs = performance.now() - answer.sent;
    serial = answer.serial;
    for (;;) {
      const { lease: grant, position: place } = answer.body.value as Standing;
      if (grant) {
        const term = new Term(session, { resource, token: grant.token }, ttlMs);
        await term.begin(grant, answer, { tripMs, queued: position > 0, signal });
        return new Lease(session, { ...resource }, grant, term);
      }
      position = place;
      options.queued?.(position);
      answer = await session.call({ case: "await", value: { resource, ticket, wait: true, renews: true } }, signal);
    }
  } catch (error) {
    const refused = error instanceof TollgateError && !error.unknown && (serial === 0n || error.code === Code.NOT_WAITING);
    if (!refused && !session.closed.aborted) await withdraw().leave();
    if (!(error instanceof TollgateError)) throw error;
    if (error.code === Code.NOT_WAITING) {
      throw new TollgateError(Code.NOT_WAITING, false, "lost its place in the queue, or was granted a lease that ended before it heard of it: acquire again");
    }
    if (refused) throw error;
    if (position === 0 || !signal?.aborted) throw error.withFate(true);
    throw new TollgateError(Code.BUSY, true, `gave up waiting at place ${position} in the queue`);
  } finally {
    forget();
  }
}
