import { proposal } from "./arguments.js";
import type { RequestBody } from "./core/call.js";
import { TollgateError } from "./errors.js";
import { Code } from "./gen/tollgate/v1/types_pb.js";
import { CheckedPay } from "./messages.js";
import type { Fields } from "./shape.js";
import { Tape } from "./tape.js";

const perTape = 1024;
// No list is refused sooner than this, even if a lease is about to end anyway.
const alwaysSpareMs = 50;

/** Gives a proposal's request, or throws why it has none. */
type Requests = (index: number) => RequestBody;

/**
 * Copies a list at once, since its caller may reuse it. No renewal is sent meanwhile. So if
 * the copy is not done by a time, which is by performance.now(), every proposal is refused.
 */
export function copyProposals(proposals: readonly unknown[], doneBy: number): Requests {
  const limit = Math.max(doneBy, performance.now() + alwaysSpareMs);
  const parts: Requests[] = [];
  for (let first = 0; first < proposals.length; first += perTape) {
    if (first > 0 && performance.now() > limit) {
      const refusal = new TollgateError(Code.TOO_LARGE, false, `copying ${proposals.length} proposals would lose a lease, so none was sent: give fewer than ${first} at a time, or take longer leases`);
      return () => {
        throw refusal;
      };
    }
    parts.push(copyPart(proposals.slice(first, first + perTape)));
  }
  return (index) => parts[Math.floor(index / perTape)](index % perTape);
}

/** Plain data is only copied now, and is checked when its turn comes. */
function copyPart(proposals: unknown[]): Requests {
  const tape = new Tape(proposals.length);
  const copies = Array.from(proposals, (given) => tape.write(given) ?? checked(given));
  return (index) => {
    const kept = copies[index];
    const copy = typeof kept === "number" ? checked(tape.read(kept)) : kept;
    if (copy instanceof TollgateError) throw copy;
    return new CheckedPay({ id: copy.id, terms: copy.terms, wait: true });
  };
}

function checked(given: unknown): Fields | TollgateError {
  try {
    return proposal(given, "a proposal");
  } catch (error) {
    if (error instanceof TollgateError) return error;
    throw error;
  }
}
