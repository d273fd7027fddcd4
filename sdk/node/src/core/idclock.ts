/** A moment on both of a client's clocks, since the monotonic one stands still while its machine is suspended. */
export interface Instant {
  at: number;
  wall: number;
}

type Reading = Instant & { time: bigint };

// A reading that is over this far behind the clock may have lain unread. It is taken only from a stream that has just been dialled, or once
// another agrees with it, at least as much later. Otherwise: a client stalls with a batch in its socket; its next id has expired.
const mostBehind = 500;

const since = (later: Instant, earlier: Instant) => Math.max(later.at - earlier.at, later.wall - earlier.wall);
const behind = (later: Reading, earlier: Reading) => since(later, earlier) - Number(later.time - earlier.time);

/** Has the last time that a server sent, from which the time for ids is counted on. */
export class IdClock {
  reading?: Reading;
  #sure = false; // it was no guess
  #doubted?: Reading; // the first of some that agree with each other, and are behind the clock

  /** A server that has restarted guesses from its own date, until it hears from a leader. Counting on is better than that. */
  hear(heard: Reading, guess: boolean, dialled: Instant): void {
    if (guess && this.#sure) return;
    if (this.#sure && behind(heard, this.reading!) > mostBehind && since(heard, dialled) > mostBehind) {
      if (!this.#doubted || Math.abs(behind(heard, this.#doubted)) > mostBehind / 2) this.#doubted = heard;
      if (since(heard, this.#doubted) < mostBehind) return;
    }
    this.reading = heard;
    this.#sure = !guess;
    this.#doubted = undefined;
  }
}
