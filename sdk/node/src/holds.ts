import { TollgateError } from "./errors.js";
import { Code, type Payment, type Terms } from "./gen/tollgate/v1/types_pb.js";
import { debitOf } from "./ids.js";
import { malformed, uint32 } from "./shape.js";

/** The terms that hold some of the caller's own money. Once they are AUTHORISED, payments that name their id in `drawsOn` cannot lack funds. */
export function reservation(account: bigint, amount: bigint, currency: string, withinMs: number) {
  if (arguments.length > 4) throw malformed("reservation has too many arguments: add other terms to its result");
  return { legs: [debitOf(account, amount, currency)], captureWithinMs: uint32(withinMs, "withinMs") };
}

/** The amount that a hold began with. It takes the payment with its detail. */
export function heldBy({ detail }: Payment): bigint {
  if (!detail?.terms?.captureWithinMs) throw new TollgateError(Code.MALFORMED, false, "that payment is no authorisation: give the id of a hold");
  return -detail.terms.legs.find(({ amount }) => amount < 0n)!.amount;
}

/** A draw's terms for an amount, with or without the credits that are not the payee's. The debit comes first. */
export function drawOn(terms: Terms, amount: bigint, withFixed: boolean): Terms {
  const [payee, ...others] = terms.legs.filter((leg) => leg.amount > 0n);
  const fixed = withFixed ? others : [];
  const least = fixed.reduce((sum, leg) => sum + leg.amount, 0n);
  if (typeof amount !== "bigint" || amount <= least) {
    throw new TollgateError(Code.BAD_AMOUNT, false, `an amount of ${amount} leaves nothing for the payee: give a bigint over ${least}`);
  }
  const debit = { ...terms.legs.find((leg) => leg.amount < 0n)!, amount: -amount };
  return { ...terms, onceWithinMs: 0, legs: payee ? [debit, { ...payee, amount: amount - least }, ...fixed] : [debit] };
}
