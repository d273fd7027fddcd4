import { create, type MessageInitShape } from "@bufbuild/protobuf";
import type { RequestSchema } from "../gen/tollgate/v1/clearing_pb.js";
import { Code, type Problem, ProblemSchema } from "../gen/tollgate/v1/types_pb.js";
import type { Stream } from "./stream.js";

export type RequestBody = MessageInitShape<typeof RequestSchema>["body"];

// These are the problems of calls that end without a server's last word. Call.unknown has their fate.
export const noServer = create(ProblemSchema, { code: Code.UNAVAILABLE, message: "no server could be reached" });
export const heldBack = create(ProblemSchema, { code: Code.OVERLOADED, message: "held back, since the server takes no more calls at once" });
export const unanswered = create(ProblemSchema, { code: Code.UNAVAILABLE, message: "no answer" });
export const stillPending = create(ProblemSchema, { code: Code.UNAVAILABLE, message: "the payment is still pending" });

/** Whether asking again may get another answer. */
export function passing(code?: Code): boolean {
  return code === Code.UNAVAILABLE || code === Code.OVERLOADED || code === Code.QUOTA || code === Code.DISK_FULL;
}

/** Held calls are sent in this order. */
export enum Rank {
  /** Outside the window, and so held only between servers. */
  Finishing,
  /** It has a part of the window to itself, since a door may hold every other call for a second. */
  Explaining,
  /** It may be under way, and finishing goes before starting. */
  InDoubt,
  /** It asks for the outcome of a payment that is pending. */
  AwaitsOwn,
  /** It starts work. */
  Fresh,
  /** Otherwise: a payment is held; its caller polls; the polls go first; so it is held for ever. */
  Reading,
  /** AwaitsOwn for a vote: a stranger can make any number of these. */
  AwaitsVote,
  /** The oldest always goes first, since each that is answered comes back as the newest. */
  Watching,
}

const reads = new Set([
  "status", "getAccount", "statement", "feed", "inspect", "get", "checkToken", "getInviters",
  "listAccounts", "getSettlement", "getReceipt", "watch", "getConfinement", "getRefunds", "getRequirement", "listHolds", "getOrder",
]);

/** Whether a request ends work that is under way. */
export function finishes(body: RequestBody): boolean {
  const fenced = body?.case === "pay" && !!body.value.terms?.fences?.length;
  return fenced || ["vote", "cancel", "await", "renew", "release"].includes(body?.case ?? "");
}

/** A request that has yet to get a lasting answer. */
export class Call {
  /** It ends work that is under way, and does not count against the window. */
  finishing: boolean;
  /** It needs a new serial for each attempt. A request that has a serial already keeps it. */
  readonly numbered: boolean;
  /** It keeps a place in a queue or a lease, which the client loses if it is not heard within seconds. */
  readonly urgent: boolean;
  /** It changes nothing. */
  readonly reads: boolean;
  /** It is a read that a server holds until something changes, and that is then made again. */
  readonly watches: boolean;
  /** It is a read of a payment's terms, for which a vote may be waiting. */
  readonly explains: boolean;
  /** It is about a payment that anyone may have proposed. */
  readonly votes: boolean;
  /** It goes on after "pending", until the payment's outcome. */
  follows = false;
  /** It ends if an attempt cannot be sent within this time, which starts again when a pending payment must be asked about. */
  patience = Infinity;

  /** The latest attempt's. */
  serial = 0n;
  /** The payment is known to be logged. */
  pending = false;
  /**
   * An attempt may have had effect. Invariant: it is never cleared. Otherwise: attempt 1 is
   * lost and commits, attempt 2 is refused, and the caller pays again under a new id.
   */
  unknown = false;
  /** Why it ended without a result. */
  problem?: Problem;
  /** When it was held, or its latest attempt was sent. */
  since = 0;

  // The rest is the core's own.
  state: "held" | "sent" | "following" | "pausing" | "ended" = "held";
  once = false; // it is never repeated
  number = 0; // in the order that calls were started
  turn = 0; // in the order that calls were held
  pauses = 0;
  until = Infinity; // when its patience ends
  due = Infinity;
  refusedBy?: Stream; // that gave its last attempt a server's own "unavailable"
  stream?: Stream; // of its latest attempt
  tag = 0;

  constructor(body: RequestBody) {
    this.finishing = finishes(body);
    this.numbered = (body?.case === "acquire" || (body?.case === "release" && !!body.value.ticket)) && !body.value.serial;
    this.urgent = body?.case === "await" || body?.case === "renew";
    this.reads = reads.has(body?.case ?? "");
    this.watches = body?.case === "watch" || (body?.case === "feed" && !!body.value.wait);
    this.explains = body?.case === "status" && !!body.value.detail && !body.value.wait;
    this.votes = body?.case === "vote";
  }

  get rank(): Rank {
    if (this.pending) return this.votes ? Rank.AwaitsVote : Rank.AwaitsOwn; // asking for a status is new work, whatever came before
    if (this.finishing) return Rank.Finishing;
    if (this.explains) return Rank.Explaining;
    if (this.watches) return Rank.Watching;
    if (this.reads) return Rank.Reading;
    return this.unknown ? Rank.InDoubt : Rank.Fresh;
  }
}

/** Calls in order of a key, and then of age. A call's key must not change while it is here. */
export class Queue {
  readonly #calls: Call[] = [];

  constructor(private readonly key: "due" | "turn") {}

  get first(): Call | undefined {
    return this.#calls[0];
  }

  get last(): Call | undefined {
    return this.#calls.at(-1);
  }

  filter(such: (call: Call) => boolean): Call[] {
    return this.#calls.filter(such);
  }

  add(call: Call): void {
    this.#calls.splice(this.#place(call), 0, call);
  }

  remove(call: Call): void {
    const place = this.#place(call);
    if (this.#calls[place] === call) this.#calls.splice(place, 1);
  }

  #place(call: Call): number {
    let low = 0;
    for (let high = this.#calls.length; low < high; ) {
      const middle = (low + high) >> 1;
      const other = this.#calls[middle];
      const before = other[this.key] === call[this.key] ? other.number < call.number : other[this.key] < call[this.key];
      if (before) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
