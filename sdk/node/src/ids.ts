import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { TollgateError } from "./errors.js";
import { Code, type PaymentId, PaymentIdSchema, type ResourceSchema, type TermsSchema } from "./gen/tollgate/v1/types_pb.js";

export type TermsInit = MessageInitShape<typeof TermsSchema>;
export type ResourceInit = MessageInitShape<typeof ResourceSchema>;

/** The terms of a payment from one account to another, in the currency's smallest unit. */
export function transfer(from: bigint, to: bigint, amount: bigint, currency: string) {
  return {
    legs: [
      { account: from, amount: -amount, currency },
      { account: to, amount, currency },
    ],
  };
}

/** Writes an id as the command line does: "12.3:ANCHOR:TIME:KEY". */
export function formatId({ proposer, anchor, time, key }: PaymentId): string {
  return `${proposer?.member}.${proposer?.number}:${anchor}:${time}:${Buffer.from(key).toString("hex")}`;
}

/**
 * Whether two ids name one payment. An id belongs to a member, and the number of the terminal
 * that made it is only a label. The cluster keeps the id that came first, and answers with that.
 */
export function sameId(a: PaymentId, b: PaymentId): boolean {
  return a.proposer?.member === b.proposer?.member && a.anchor === b.anchor && a.time === b.time && Buffer.from(a.key).equals(b.key);
}

/** Reads what formatId writes. */
export function parseId(text: string): PaymentId {
  const parts = /^(\d+)\.(\d+):(\d+):(\d+):([0-9a-f]{32})$/.exec(text);
  if (!parts) throw new TollgateError(Code.MALFORMED, false, `"${text}" is not a payment's id: write PROPOSER:ANCHOR:TIME:KEY`);
  const [, member, number, anchor, time, key] = parts;
  return create(PaymentIdSchema, {
    proposer: { member: Number(member), number: Number(number) },
    anchor: BigInt(anchor),
    time: BigInt(time),
    key: Buffer.from(key, "hex"),
  });
}
