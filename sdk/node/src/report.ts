import type { Settlement } from "./gen/tollgate/v1/clearing_pb.js";
import type { Account, Posting } from "./gen/tollgate/v1/types_pb.js";

/** What one period's payments did to an account or, if that is 0n, to all of a member's in one currency. */
export interface Turnover {
  member: number;
  account: bigint;
  currency: string;
  /** The gross amounts, of which neither is negative, and the numbers of their postings. */
  in: bigint;
  out: bigint;
  credits: number;
  debits: number;
  /** The balance after every payment of this period and earlier ones, and none of a later one. */
  closing: bigint;
}

const unmoved = { in: 0n, out: 0n, credits: 0, debits: 0 };

/** Whether a period ended before a posting. An opening balance is in no period, so its number must tell. */
function precedes({ period, lastPostings, closedAtUs }: Settlement, posting: Posting): boolean {
  if (posting.act === 0n) return posting.period > period;
  if (lastPostings.length === 0) return posting.postedAtUs > closedAtUs; // a door of the second release gives only the date
  return posting.number > (lastPostings[posting.shard] ?? 0n);
}

/** Takes the accounts first, and then the postings since the period began. So a balance that has changed since has a posting. */
export class Report {
  readonly #accounts = new Map<bigint, Turnover>();
  readonly #seen = new Set<bigint>();

  constructor(private readonly settlement: Settlement) {}

  list({ id, owner, currency, balance }: Account): void {
    this.#accounts.set(id, { member: owner, account: id, currency, ...unmoved, closing: BigInt(balance) });
  }

  take(posting: Posting): void {
    const { account, amount, balance, period } = posting;
    const turnover = this.#accounts.get(account);
    if (!turnover) return;
    if (!this.#seen.has(account)) turnover.closing = BigInt(balance) - amount;
    this.#seen.add(account);
    if (precedes(this.settlement, posting)) return;
    turnover.closing += amount;
    if (period !== this.settlement.period) return;
    turnover[amount > 0n ? "in" : "out"] += amount > 0n ? amount : -amount;
    turnover[amount > 0n ? "credits" : "debits"]++;
  }

  figures(): { accounts: Turnover[]; totals: Turnover[] } {
    const totals = new Map<string, Turnover>();
    for (const one of this.#accounts.values()) {
      const key = `${one.member} ${one.currency}`;
      const total = totals.get(key) ?? { ...one, account: 0n, ...unmoved, closing: 0n };
      for (const sum of ["in", "out", "closing"] as const) total[sum] += one[sum];
      for (const count of ["credits", "debits"] as const) total[count] += one[count];
      totals.set(key, total);
    }
    return { accounts: [...this.#accounts.values()], totals: [...totals.values()] };
  }
}
