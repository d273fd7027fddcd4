import { create } from "@bufbuild/protobuf";
import { TollgateError } from "./errors.js";
import { Code, type Terms, TermsSchema } from "./gen/tollgate/v1/types_pb.js";
import type { ResourceInit, TermsInit } from "./ids.js";
import { party } from "./arguments.js";
import { messageOf } from "./messages.js";
import { uint64 } from "./shape.js";

/**
 * What a yes may give away. To the cluster, a yes signs every debit that names the voter as its signer,
 * and lends every lease that names it as holder. Anyone may write such terms and invite it.
 */
export interface Consent {
  /** Each lets one payment take at most so much, in the currency's smallest unit, out of one account. */
  debits?: { account: bigint; currency: string; atMost: bigint }[];
  /** The leases that the payment may rely on, as `lease.fence` gives them. */
  fences?: { resource: ResourceInit; token: bigint }[];
  /** The longest for which an authorisation may bind the signer of its debit, or a further voter. A yes to one cannot be taken back. */
  captureWithinMs?: number;
}

interface Party {
  member?: number;
  number?: number;
}

/**
 * Returns a refusal if a yes from `self` would give away more than the consent names. For a member's vote, `self` has no number.
 *
 * The client calls this before it says yes to another's payment. Proposing is not checked, because the
 * caller wrote the terms. If part of them came from someone else, such as a customer's account and
 * terminal, call this first. A debit with no signer counts as `self`'s.
 */
export function checkConsent(consent: Consent, self: Party, terms: TermsInit): TollgateError | undefined {
  // Only what a server will read is checked. Values from JSON may have any type, and protobuf's writer takes "2" for 2.
  try {
    return checkSent(consent, party(self, "self"), create(TermsSchema, messageOf(TermsSchema)(terms, "terms")));
  } catch (error) {
    if (error instanceof TollgateError) return error;
    throw error;
  }
}

function checkSent({ debits = [], fences = [], captureWithinMs = 0 }: Consent, self: Party, terms: Terms): TollgateError | undefined {
  const isSelf = (party: Party) => party.member === Number(self.member) && party.number === Number(self.number ?? 0);
  const own = (party?: Party) => !party?.member || isSelf(party);
  const heldMs = terms.captureWithinMs;
  const tooLong = heldMs > 0 && !(heldMs <= captureWithinMs); // a limit that is no number allows nothing
  const nameOf = ({ account, owner, name }: ResourceInit = {}) => (account ? `account:${account}` : `${owner || self.member}/${name}`);
  const refusal = (what: string) => new TollgateError(Code.NOT_PERMITTED, false, `a yes would ${what}, and no consent names that`);

  for (const { account, amount, currency, signer } of terms.legs) {
    const covered = debits.some((debit) => uint64(debit.account, "a consent's account") === account && debit.currency === currency && -amount <= debit.atMost);
    if (amount < 0n && own(signer) && !covered) return refusal(`sign a debit of account ${account} (${-amount} of ${currency}'s smallest unit)`);
    if (amount < 0n && own(signer) && tooLong) return refusal(`let account ${account}'s money be held for ${heldMs} ms`);
  }
  if (tooLong && terms.voters.some(isSelf)) return refusal(`be binding for ${heldMs} ms`);
  for (const { resource, token, holder } of terms.fences) {
    const covered = fences.some((fence) => uint64(fence.token, "a consent's token") === token && nameOf(fence.resource) === nameOf(resource));
    if (own(holder) && !covered) return refusal(`lend token ${token} on ${JSON.stringify(nameOf(resource))}`);
  }
  return undefined;
}
