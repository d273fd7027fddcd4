/** Spreads a burst of work over turns of the event loop, in order, so that timers and sockets are served in between. */
export class Turns {
  #taken = 0; // places given in this turn and in those that are awaited
  readonly #awaited: { begin(): void; begun: Promise<void> }[] = [];

  constructor(private readonly perTurn: number) {}

  /** Returns what to wait for, unless this turn has room. */
  take(): Promise<void> | undefined {
    if (this.#taken === 0) setImmediate(() => this.#next());
    const ahead = Math.floor(this.#taken / this.perTurn);
    this.#taken++;
    if (ahead > this.#awaited.length) {
      let begin!: () => void;
      const begun = new Promise<void>((resolve) => (begin = resolve));
      this.#awaited.push({ begin, begun });
    }
    return ahead === 0 ? undefined : this.#awaited[ahead - 1].begun;
  }

  #next(): void {
    this.#taken = Math.max(this.#taken - this.perTurn, 0);
    this.#awaited.shift()?.begin();
    if (this.#taken > 0) setImmediate(() => this.#next());
  }
}
