/** Node takes a longer delay, which is under 25 days, for 1 ms. The API's times go up to twice that. */
const longestDelayMs = 2 ** 31 - 1;

/** A timer that takes any delay. Use it wherever a server or the caller has chosen the time. */
export class Timer {
  #timeout?: NodeJS.Timeout;

  constructor(
    private readonly fire: () => void,
    delayMs: number,
    private readonly keepsAlive = true,
  ) {
    this.#wait(Math.max(delayMs, 0));
  }

  #wait(leftMs: number): void {
    this.#timeout = leftMs > longestDelayMs ? setTimeout(() => this.#wait(leftMs - longestDelayMs), longestDelayMs) : setTimeout(this.fire, leftMs);
    if (!this.keepsAlive) this.#timeout.unref();
  }

  clear(): void {
    clearTimeout(this.#timeout);
  }
}

/** Is AbortSignal.timeout for any delay. */
export function timeoutSignal(delayMs: number): AbortSignal {
  if (delayMs <= longestDelayMs) return AbortSignal.timeout(delayMs);
  const ending = new AbortController();
  new Timer(() => ending.abort(new DOMException("The operation was aborted due to timeout", "TimeoutError")), delayMs, false);
  return ending.signal;
}
