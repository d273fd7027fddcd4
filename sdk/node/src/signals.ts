import { Timer } from "./timers.js";

// Node walks all of a signal's listeners whenever one is added. So a signal gets only one of ours, however many calls share it.
const watched = new WeakMap<AbortSignal, { handlers: Set<() => void>; listener: () => void }>();

/** Calls a handler when a signal aborts, unless the result is called first. The handler must not throw. */
export function onAbort(signal: AbortSignal | undefined, handler: () => void): () => void {
  if (!signal) return () => {};
  const { handlers, listener } = watched.get(signal) ?? watch(signal);
  handlers.add(handler);
  return () => {
    if (!handlers.delete(handler) || handlers.size > 0) return;
    signal.removeEventListener("abort", listener); // or it would keep a timeout's signal alive
    watched.delete(signal);
  };
}

function watch(signal: AbortSignal) {
  const handlers = new Set<() => void>();
  const watching = { handlers, listener: () => handlers.forEach((handler) => handler()) };
  signal.addEventListener("abort", watching.listener);
  watched.set(signal, watching);
  return watching;
}

/** Says whether some work ends, either way, before a signal aborts and before a time has passed. */
export function endsInTime(work: Promise<unknown>, withinMs: number, signal?: AbortSignal): Promise<boolean> {
  if (signal?.aborted) return Promise.resolve(false);
  return new Promise((resolve) => {
    const end = (inTime: boolean) => {
      timer?.clear();
      forget();
      resolve(inTime);
    };
    const timer = withinMs === Infinity ? undefined : new Timer(() => end(false), withinMs);
    const forget = onAbort(signal, () => end(false));
    work.then(() => end(true), () => end(true));
  });
}
