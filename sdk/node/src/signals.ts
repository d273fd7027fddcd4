/** Settles as the promise does, or with undefined as soon as one of the signals aborts. */
export function unlessAborted<T>(promise: Promise<T>, ...signals: (AbortSignal | undefined)[]): Promise<T | undefined> {
  return new Promise((resolve, reject) => {
    const forget = () => signals.forEach((s) => s?.removeEventListener("abort", abort));
    const abort = () => {
      forget();
      resolve(undefined);
    };
    promise.then(resolve, reject).finally(forget);
    signals.forEach((s) => s?.addEventListener("abort", abort));
    if (signals.some((s) => s?.aborted)) abort();
  });
}

/** Sleeps, and says whether the time passed before one of the signals aborted. */
export async function sleep(ms: number, ...signals: (AbortSignal | undefined)[]): Promise<boolean> {
  let timer: NodeJS.Timeout | undefined;
  const passed = await unlessAborted(new Promise<true>((resolve) => (timer = setTimeout(resolve, ms, true))), ...signals);
  clearTimeout(timer);
  return passed ?? false;
}

/** A random pause that grows with the failures so far. It stays short, because it adds to an outage. */
export function backoff(failures: number): number {
  return Math.min(10 * 2 ** failures, 500) * (0.5 + Math.random() / 2);
}
