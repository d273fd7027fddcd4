import { TollgateError } from "./errors.js";
import { Code } from "./gen/tollgate/v1/types_pb.js";
import type { ResourceInit } from "./ids.js";
import type { Session } from "./session.js";
import { endsInTime } from "./signals.js";

// A caller that has given up still waits this long, in case its program is about to exit.
const momentMs = 100;
/** A release is tried for this long once nobody waits for it. */
export const aloneMs = 5000;

/**
 * Gives back a lease, or a place in a queue. It is never cancelled by what it tidies: a signal that has
 * aborted, the lease's own signal, or closing. Those only bound how long their caller waits for it.
 */
export class Release {
  readonly #stop = new AbortController();
  readonly #answer: Promise<unknown>;

  constructor(session: Session, value: { resource: ResourceInit } & ({ token: bigint } | { ticket: bigint; serial: bigint })) {
    this.#answer = session.call({ case: "release", value }, this.#stop.signal);
    this.#answer.catch(() => {}); // nobody need wait: if it fails, the lease or the place runs out
  }

  /** Waits for the result, unless the signal aborts well before that. */
  async wait(signal?: AbortSignal): Promise<void> {
    const ended = (await endsInTime(this.#answer, Infinity, signal)) || (await this.leave());
    if (!ended) throw new TollgateError(Code.UNAVAILABLE, true, "the release has no answer yet");
    await this.#answer;
  }

  /** Waits a moment, and says whether it has ended. If not, it carries on alone. */
  async leave(): Promise<boolean> {
    if (await endsInTime(this.#answer, momentMs)) return true;
    setTimeout(() => this.#stop.abort(), aloneMs).unref();
    return false;
  }
}
