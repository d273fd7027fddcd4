import { passing } from "./core/call.js";
import { Code } from "./gen/tollgate/v1/types_pb.js";

/** Why a call had no result. */
export class TollgateError extends Error {
  override readonly name = "TollgateError";

  constructor(
    readonly code: Code,
    /** If true the call may have had effect: ask again with the same id. If false it certainly had none. */
    readonly unknown: boolean,
    readonly detail: string,
    /** Unless zero, the server's hint: asking it again sooner is pointless. */
    readonly retryAfterMs = 0,
    /** Whether "unavailable" was a shard's own answer, which any server would pass on. */
    readonly fromShard = false,
    /** With STALE_SERIAL, the highest serial that is refused. With VERSION_CONFLICT, the present version. */
    readonly current = 0n,
  ) {
    const hint = retryAfterMs > 0 ? ` (retry after ${retryAfterMs} ms)` : "";
    super(`${unknown ? "outcome unknown" : "refused"} (${Code[code]?.toLowerCase() ?? code}): ${detail}${hint}`);
  }

  /** Whether asking again may get another answer. */
  get passing(): boolean {
    return passing(this.code);
  }

  withFate(unknown: boolean): TollgateError {
    return new TollgateError(this.code, unknown, this.detail, this.retryAfterMs, this.fromShard, this.current);
  }
}

/** A settlement does not agree with the feed. */
export class SettlementMismatch extends Error {
  override readonly name = "SettlementMismatch";
}
