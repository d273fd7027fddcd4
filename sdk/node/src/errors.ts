import { fromBinary } from "@bufbuild/protobuf";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { AnySchema, anyUnpack } from "@bufbuild/protobuf/wkt";
import type { StatusObject } from "@grpc/grpc-js";
import { Code, Fate, type Problem, ProblemSchema, type Shard } from "./gen/tollgate/v1/types_pb.js";

/** Why a call had no result. */
export class TollgateError extends Error {
  override readonly name = "TollgateError";

  constructor(
    readonly code: Code,
    /** If true the call may have had effect: ask again with the same id. If false it certainly had none. */
    readonly unknown: boolean,
    readonly detail: string,
    readonly retryAfterMs = 0,
    /** The shard that shed the attempt, if one did. */
    readonly shedBy?: Shard,
    /** Whether "unavailable" was a shard's own answer, which any server would pass on. */
    readonly fromShard = false,
    /** With STALE_SERIAL, the highest serial that is refused. With VERSION_CONFLICT, the present version. */
    readonly current = 0n,
  ) {
    super(`${unknown ? "outcome unknown" : "refused"} (${Code[code]?.toLowerCase() ?? code}): ${detail}`);
  }

  /** Whether asking again may get another answer. */
  get passing(): boolean {
    return [Code.UNAVAILABLE, Code.OVERLOADED, Code.QUOTA, Code.STALE_SERIAL].includes(this.code);
  }

  withFate(unknown: boolean): TollgateError {
    return new TollgateError(this.code, unknown, this.detail, 0, undefined, false, this.current);
  }
}

export function problemError(p: Problem): TollgateError {
  return new TollgateError(p.code, p.fate !== Fate.REFUSED, p.message, p.retryAfterMs, p.shedBy, p.fromShard, p.current);
}

/** Explains why a stream ended. */
export function statusError(address: string, status: StatusObject): TollgateError {
  const [encoded] = status.metadata.get("grpc-status-details-bin");
  const problem = Buffer.isBuffer(encoded) ? findProblem(encoded) : undefined;
  if (problem) return problemError(problem);
  // gRPC keeps only the text of a failed handshake.
  if (/certificate|unknown ca/i.test(status.details)) {
    return new TollgateError(
      Code.NOT_PERMITTED,
      false,
      `${address} and this client do not trust each other: use credentials that this cluster's authority issued (${status.details})`,
    );
  }
  return new TollgateError(Code.UNAVAILABLE, false, `${address}: ${status.details}`);
}

/** Looks through the details of a google.rpc.Status, which are its field 3. */
function findProblem(status: Uint8Array): Problem | undefined {
  for (const reader = new BinaryReader(status); reader.pos < reader.len; ) {
    const [field, type] = reader.tag();
    if (field === 3) return anyUnpack(fromBinary(AnySchema, reader.bytes()), ProblemSchema);
    reader.skip(type);
  }
  return undefined;
}
