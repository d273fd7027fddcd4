// The API takes an empty list or a limit of zero for no restriction. So taking away a terminal's last account would free it on all.
import { clone, create, equals } from "@bufbuild/protobuf";
import type { RestrictionsInit } from "./client.js";
import { type Confinement, type Restrictions, RestrictionsSchema } from "./gen/tollgate/v1/clearing_pb.js";
import { messageOf } from "./messages.js";
import { type Fields, malformed, type Shape } from "./shape.js";

const bounds = { accounts: "the list of accounts is empty", limit: "the limit is zero", dailyLimit: "the daily limit is zero" };
const names = Object.keys(bounds) as (keyof typeof bounds)[];

const asRead = new WeakMap<object, Restrictions>();

/** Notes what the cluster said, so that it can be sent back unchanged, whatever that lifts. */
export function noteRead(confinement: Confinement): Confinement {
  if (confinement.restrictions) asRead.set(confinement.restrictions, clone(RestrictionsSchema, confinement.restrictions));
  return confinement;
}

function isEmpty(bound?: bigint[] | bigint): boolean {
  return Array.isArray(bound) ? bound.length === 0 : bound === 0n;
}

function refusal(name: keyof typeof bounds): Error {
  return malformed(`${bounds[name]}, which would restrict nothing: give receiveOnly to allow no debit, leave ${name} out to lift it, or give {} to lift all restrictions`);
}

/** A message has every field, and so has a changed copy of one. Its empty ones are left for checkLifts. */
export const restrictions: Shape<RestrictionsInit> = (value, name) => {
  const given = value as Fields | undefined;
  const needsNoAccounts = given?.receiveOnly === true && "accounts" in given && given.accounts === undefined;
  const copy: RestrictionsInit = messageOf(RestrictionsSchema)(needsNoAccounts ? { ...given, accounts: [] } : value, name);
  const read = asRead.get(given!);
  const unchanged = read && equals(RestrictionsSchema, read, create(RestrictionsSchema, copy));
  for (const bound of names.filter((bound) => isEmpty(copy[bound]))) {
    if (unchanged || (needsNoAccounts && bound === "accounts")) delete copy[bound];
    else if (!given!.$typeName) throw refusal(bound);
  }
  return copy;
};

/** Throws if a field that is empty, and not left out, would lift what a terminal has now. */
export function checkLifts(next: RestrictionsInit, present?: Restrictions): void {
  if (!present || next.receiveOnly) return;
  const lifted = names.find((bound) => isEmpty(next[bound]) && !isEmpty(present[bound]));
  if (lifted) throw refusal(lifted);
}
