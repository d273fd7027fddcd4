import { clone, equals } from "@bufbuild/protobuf";
import type { Invitation } from "./gen/tollgate/v1/clearing_pb.js";
import { type PaymentId, type Terms, TermsSchema } from "./gen/tollgate/v1/types_pb.js";
import { formatId } from "./ids.js";
import { timeoutSignal } from "./timers.js";

/** A payment that is probably about to start. */
export interface Preview {
  id: PaymentId;
  terms: Terms;
  /** As in an invitation. */
  forMember: boolean;
}

// A preview is given up if no invitation has followed it within this time.
const lastsMs = 2000;
// While so many wait for their invitations, any more are ignored.
const most = 2 ** 14;

// A gateway may be asked about one payment both for itself and for its member.
const keyOf = (id: PaymentId, forMember: boolean) => `${formatId(id)} ${forMember}`;

/** The application's work on previews whose invitations have yet to come. */
export class Previews {
  readonly #thoughts = new Map<string, { terms: Terms; result: Promise<unknown>; stop: AbortController; timer: NodeJS.Timeout }>();

  constructor(
    private readonly think: (preview: Preview, signal: AbortSignal) => unknown,
    private readonly failed: (error: unknown) => void,
  ) {}

  begin({ id, terms, remainingMs, forMember }: Invitation): void {
    const key = keyOf(id!, forMember);
    if (this.#thoughts.has(key) || this.#thoughts.size >= most) return;
    const [kept, stop] = [clone(TermsSchema, terms!), new AbortController()]; // the application may change its own copy
    const signal = AbortSignal.any([stop.signal, timeoutSignal(remainingMs)]);
    const timer = setTimeout(() => {
      this.#thoughts.delete(key);
      stop.abort();
    }, lastsMs).unref();
    this.#thoughts.set(key, { terms: kept, result: this.#run({ id: id!, terms: terms!, forMember }, signal), stop, timer });
  }

  async #run(preview: Preview, signal: AbortSignal): Promise<unknown> {
    try {
      return await this.think(preview, signal);
    } catch (error) {
      if (!signal.aborted) this.failed(error);
      return undefined;
    }
  }

  /** What was made of an invitation's very terms, if anything. A proposer may have shown others under the same id. */
  take({ id, terms, forMember }: Invitation): Promise<unknown> | undefined {
    const key = keyOf(id!, forMember);
    const thought = this.#thoughts.get(key);
    if (!thought) return undefined;
    this.#thoughts.delete(key);
    clearTimeout(thought.timer);
    if (equals(TermsSchema, thought.terms, terms!)) return thought.result;
    thought.stop.abort();
    return undefined;
  }
}
