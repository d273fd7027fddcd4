import { TollgateError } from "./errors.js";
import { Code, type Lease as Grant } from "./gen/tollgate/v1/types_pb.js";
import type { ResourceInit } from "./ids.js";
import { Release } from "./release.js";
import type { Answer, Session } from "./session.js";
import { endsInTime, onAbort } from "./signals.js";
import { Timer } from "./timers.js";

type Sent = Pick<Answer, "sent" | "sentWall">;

const trustedShare = 0.99; // allows for a clock that runs 1% slower than the leader's
const timerSlackMs = 5;
// A lease sends this many renewals in its length, and none waits for the answer to the last.
// So each may take nearly four fifths of the lease, and only this many are under way.
const renewalsPerLease = 5;
const minRenewalGapMs = 20;
// A lease from the queue may be sure to last only a few seconds until it is renewed. That waits a little, so that a brief hold needs no renewal.
const acceptAfterMs = 100;

/** The time for which a lease is certain, and the renewals that extend it. */
export class Term {
  /** Until then, by performance.now(), the event loop may be kept busy. It leaves half of the lease for a renewal. */
  sparesUntil = Infinity;

  readonly #ending = new AbortController();
  #forgetClosing = () => {};
  #expiry = -Infinity; // by performance.now(); the cluster cannot expire the lease before it
  #wallExpiry = -Infinity; // that clock stands still while a machine is suspended
  #expirer?: Timer;
  #confirming = false; // acquire has yet to return the lease, so it cannot run out

  #lengthMs = 0; // the most that any answer has given
  #lastSent = 0;
  #unanswered = 0;
  #renewal?: { due: number; timer: Timer };

  constructor(
    private readonly session: Session,
    private readonly fence: { resource: ResourceInit; token: bigint },
    private readonly ttlMs: number | undefined,
  ) {}

  /**
   * Takes the grant, and how long the cluster took to answer the Acquire. If the lease might run out before its first renewal is
   * answered, it waits for that. Such a lease may have run out meanwhile, by our clock.
   * But nobody has relied on it, and a renewal succeeds only if it never did.
   */
  async begin(grant: Grant, sent: Sent, { tripMs, queued, signal }: { tripMs: number; queued: boolean; signal?: AbortSignal }): Promise<void> {
    if (this.session.closed.aborted) return this.end("the client is closed"); // its ticket has been released
    this.#forgetClosing = onAbort(this.session.closed, () => {
      this.end("the client is closed");
      new Release(this.session, this.fence);
    });
    this.session.leases.add(this);
    this.#lastSent = sent.sent;
    this.#take(grant, sent);
    const left = this.#expiry - performance.now();
    if (left >= 2 * tripMs) {
      this.#setTimers();
      if (queued) this.#renewAt(performance.now() + Math.min(acceptAfterMs, left / 3));
      return;
    }
    this.#confirming = true;
    await endsInTime(this.#renew(), this.#lengthMs, signal);
    this.#confirming = false;
    this.#setTimers();
  }

  get signal(): AbortSignal {
    if (!this.#confirming && this.#left <= 0) this.#runOut();
    return this.#ending.signal;
  }

  end(why: string): void {
    if (this.#ending.signal.aborted) return;
    this.#expirer?.clear();
    this.#renewal?.timer.clear();
    this.#forgetClosing();
    this.session.leases.delete(this);
    this.#ending.abort(new Error(why));
  }

  get #left(): number {
    return Math.min(this.#expiry - performance.now(), this.#wallExpiry - Date.now());
  }

  // It counts from when the answered attempt was sent: the cluster cannot have stamped it before that.
  // That goes for both clocks, since the machine may have been suspended before the answer was read.
  #take(grant: Grant, { sent, sentWall }: Sent): void {
    const validMs = Number(grant.validForUs) / 1000;
    this.#lengthMs = Math.max(this.#lengthMs, Math.min(validMs, this.ttlMs || Infinity)); // a grant also counts the time for which its Await was held
    const trusted = validMs * trustedShare - timerSlackMs;
    if (sent + trusted <= this.#expiry) return;
    this.#expiry = sent + trusted;
    this.#wallExpiry = sentWall + trusted;
    this.sparesUntil = (performance.now() + this.#expiry) / 2;
  }

  #setTimers(): void {
    if (this.#ending.signal.aborted) return;
    this.#expirer?.clear();
    if (!this.#confirming) this.#expirer = new Timer(() => this.#runOut(), this.#left);
    this.#planRenewal();
  }

  #planRenewal(): void {
    const due = this.#lastSent + Math.max(this.#lengthMs / renewalsPerLease, minRenewalGapMs);
    if (this.#unanswered > 0) return this.#renewAt(due);
    // A lease that was refused more, or given little, asks more often as its end nears.
    const third = this.#left / 3;
    this.#renewAt(third >= minRenewalGapMs ? Math.min(due, performance.now() + third) : Infinity);
  }

  #renewAt(due: number): void {
    if (due === this.#renewal?.due) return;
    this.#renewal?.timer.clear();
    this.#renewal = due === Infinity ? undefined : { due, timer: new Timer(() => this.#renew(), due - performance.now()) };
  }

  async #renew(): Promise<void> {
    if (this.signal.aborted) return;
    this.#lastSent = performance.now();
    this.#unanswered++;
    this.#planRenewal();
    try {
      const { body, ...sent } = await this.session.call({ case: "renew", value: { ...this.fence, ttlMs: this.ttlMs } }, this.signal);
      if (!this.signal.aborted) this.#take(body.value as Grant, sent);
    } catch (error) {
      const ended = [Code.STALE_TOKEN, Code.NOT_HOLDER, Code.REVOKED];
      if (error instanceof TollgateError && ended.includes(error.code)) this.end(`the lease was lost: ${error.detail}`);
      // After any other failure, what was granted still holds until it runs out, unless it is ended. Only a renewal would hear of that.
    }
    this.#unanswered--;
    this.#setTimers();
  }

  #runOut(): void {
    this.end("the lease ran out before it could be renewed");
  }
}
