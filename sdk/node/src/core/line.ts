// Thousands of terminals may share one line, and each finds every server slow when that is full.
// So what a client sends, beyond its calls, falls as its answers slow. This is internal/clientcore/line.go.
import type { Stream } from "./stream.js";

/** A server that owes an answer is silent after this long, which is counted in steps. */
export const [silence, step] = [1000, 100];
/** The longest that TCP may take to connect. */
export const dialLimit = 3000;
// Bounds how much later a slow line lets a client notice a dark server.
const mostLag = 500;
// For so long after a lag, one late ping will do, since a line that has just cleared soon fills again.
const waryFor = 60_000;
// A client saves up an attempt that may wait for a full line in each dialCost, up to savedDials.
const [dialCost, savedDials] = [60_000, 5];

/** What a client knows of the part of the way that all its streams share. */
export class Line {
  /** How much later than at best its answers now come: the lesser of the last two measurements, so a stall that is over leaves none. */
  lag = 0;
  #lastLag = 0;
  #waryUntil = 0;
  #farthest = 0; // the greater distance of the streams that it last had in use

  #savedAt = 0; // when its budget of attempts will be full
  #misses = 0; // attempts in a row that did not connect within their short limits
  /** After the last of those. */
  retryAt = 0;

  /** Takes a ping's answer. Only the first stream's can raise the lag, since the second may be the worse of the two. */
  notePing(now: number, s: Stream, isFirst: boolean): void {
    s.distance = Math.min(s.distance, s.roundTrip);
    if (isFirst) {
      this.lag = this.#lastLag;
      this.#lastLag = Math.min(s.roundTrip - s.distance, mostLag);
      if (now < this.#waryUntil) this.lag = this.#lastLag;
    }
    this.noteAnswer(s, s.roundTrip);
    if (this.lags) this.#waryUntil = now + waryFor;
    this.#misses = 0;
  }

  /** Can only lower the lag, since a server may have taken its time. */
  noteAnswer(s: Stream, took: number): void {
    const late = Math.max(took - s.distance, 0);
    this.lag = Math.min(this.lag, late);
    this.#lastLag = Math.min(this.#lastLag, late);
  }

  /** Leaves out mere jitter. */
  get lags(): boolean {
    return this.lag > step;
  }

  /** Whether the first stream's last ping was answered promptly. */
  isClear(first: Stream): boolean {
    return first.looks === 0 && this.#lastLag <= step;
  }

  noteStreams(first?: Stream, second?: Stream): void {
    if (first) this.#farthest = Math.max(first.distance, second?.distance ?? 0);
  }

  get affordsAt(): number {
    return this.#savedAt - (savedDials - 1) * dialCost;
  }

  /** Bounds the debt at random, or all who began together would go on together. */
  spend(now: number, stretch: number): void {
    this.#savedAt = Math.min(Math.max(this.#savedAt, now) + dialCost, now + (savedDials - 1) * dialCost + dialCost * stretch);
  }

  /** How long TCP takes to connect, at most, on a line that is not full. */
  get promptly(): number {
    return Math.min(step + 2 * this.#farthest, dialLimit);
  }

  /** Keeps attempts that time out early to the pace of those that wait. */
  noteFailure(now: number, s: Stream): void {
    this.refund(now, s, 2 * dialLimit, 2); // TCP did not connect, and nor will it have for the attempt beside this one
    if (!s.connectWithin || now - s.dialledAt < s.connectWithin / 2) return;
    this.#misses++;
    this.retryAt = s.dialledAt + Math.min(this.#misses * silence, dialLimit);
  }

  /** Is for an attempt that has ended within a time, and so has met no full line. */
  refund(now: number, s: Stream, within: number, attempts: number): void {
    if (s.paid && now - s.dialledAt < within) this.#savedAt -= attempts * dialCost;
  }
}
