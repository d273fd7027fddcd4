import { TollgateError } from "./errors.js";
import { Code, type Shard } from "./gen/tollgate/v1/types_pb.js";
import { unlessAborted } from "./signals.js";
import type { RequestBody } from "./stream.js";

// Sending takes credit, and any answer but a refusal gives it back. Asking earns a little, and
// so does a result. So refusals are as frequent as credit is earned. journal/holding-back.md has the reasons.
const callCost = 16;
const earned = 1;
// A gate that has let nothing through for this long lets one call try.
const probeEveryMs = 500;
// A call that is held for this long goes round again, or it would lie at the bottom while the overload lasts.
const maxHeldMs = 6000;

/** Once a shard has shed a call, holds new work for it back, and sends that about as fast as it is served. */
export class Throttle {
  readonly #gates = new Map<number, Gate>();
  #shards = 1;

  /** Makes one attempt at a request, in its turn. If that does not come, it fails as a shed attempt does. */
  async run<T>(body: RequestBody, signal: AbortSignal | undefined, attempt: () => Promise<T>): Promise<T> {
    const accounts = newWork(body);
    if (!accounts) return attempt();
    const paid = this.#tightest(accounts);
    if (paid && !(await paid.admit(body?.case === "status", signal))) {
      throw new TollgateError(Code.OVERLOADED, false, "not sent, since its shard is overloaded");
    }
    try {
      const result = await attempt();
      // If it left before there was a gate, it shows how many calls the shard can take.
      (paid ?? this.#tightest(accounts))?.noteServed();
      return result;
    } catch (error) {
      const full = error instanceof TollgateError && error.shedBy ? this.#shed(error.shedBy) : undefined;
      if (paid && paid !== full) {
        full?.add(-callCost); // or, with two full shards, half of all refusals would be free
        paid.add(callCost);
      }
      throw error;
    }
  }

  /** Ends the wait of every call that is held. */
  close(): void {
    this.#gates.forEach((gate) => gate.close());
  }

  #shed({ number, of }: Shard): Gate {
    this.#shards = Math.max(of, 1);
    const gate = this.#gates.get(number) ?? new Gate(() => this.#gates.delete(number));
    this.#gates.set(number, gate);
    gate.noteShed();
    return gate;
  }

  // One gate is enough: the shard that is shortest of time sets the pace of all the calls that need it.
  #tightest(accounts: (bigint | undefined)[]): Gate | undefined {
    if (this.#gates.size === 0) return undefined;
    const gates = accounts.flatMap((account) => this.#gates.get(shardOf(account ?? 0n, this.#shards)) ?? []);
    return gates.sort((a, b) => a.room - b.room)[0];
  }
}

interface Held {
  since: number;
  signal?: AbortSignal;
  resume(admitted: boolean): void;
}

/** Stands before a shard for as long as that sheds this client's calls, or any are held. */
class Gate {
  // Invariant: if calls are held, there is too little credit for one.
  #credit = callCost;
  // The newest goes first, since the oldest would arrive just as its caller gave up.
  // Polls wait for all proposals, as at the door. Callers bound the lists.
  readonly #proposals: Held[] = [];
  readonly #polls: Held[] = [];
  readonly #ticker = setInterval(() => this.#tick(), probeEveryMs);
  #calm = 0; // ticks since the last refusal
  #sent = false; // since the last tick

  constructor(private readonly closed: () => void) {}

  get room(): number {
    return this.#credit - callCost * this.#holding;
  }

  get #holding(): number {
    return this.#proposals.length + this.#polls.length;
  }

  /** Waits for a call's turn, and says whether it came. */
  async admit(poll: boolean, signal?: AbortSignal): Promise<boolean> {
    const list = poll ? this.#polls : this.#proposals;
    const turn = new Promise<boolean>((resume) => list.push({ since: performance.now(), signal, resume }));
    this.add(earned);
    return (await unlessAborted(turn, signal)) ?? false;
  }

  add(credit: number): void {
    for (this.#credit += credit; this.#credit >= callCost; ) {
      const newest = this.#proposals.pop() ?? this.#polls.pop();
      if (!newest) return;
      if (newest.signal?.aborted) continue;
      this.#credit -= callCost;
      this.#sent = true;
      newest.resume(true);
    }
  }

  // A result earns more with each whole tick that had no refusal, or a backlog would long outlast its overload.
  noteServed(): void {
    this.add(callCost + (this.#calm < 2 ? earned : this.#calm === 2 ? callCost / 4 : callCost));
  }

  noteShed(): void {
    this.#calm = 0;
    this.#credit = Math.min(this.#credit, callCost);
  }

  close(): void {
    clearInterval(this.#ticker);
    this.#turnAway(Infinity);
    this.closed();
  }

  #tick(): void {
    if (this.#holding === 0 && this.#calm > 0) return this.close();
    this.#turnAway(performance.now() - maxHeldMs);
    if (!this.#sent) this.add(Math.max(callCost - this.#credit, 0));
    this.#calm++;
    this.#sent = false;
  }

  #turnAway(heldBefore: number): void {
    for (const list of [this.#proposals, this.#polls]) {
      const kept = list.findIndex(({ since }) => since >= heldBefore);
      for (const held of list.splice(0, kept < 0 ? list.length : kept)) held.resume(false);
    }
  }
}

/**
 * The accounts whose shards a request needs, if it proposes, polls or asks for an account's
 * lease. A payment under a lease is not new work: others wait for as long as it does.
 */
function newWork(body: RequestBody): (bigint | undefined)[] | undefined {
  switch (body?.case) {
    case "pay": {
      const { id, terms } = body.value;
      return terms?.fences?.length ? undefined : [id?.anchor, ...(terms?.legs ?? []).map((leg) => leg.account)];
    }
    case "status":
      return body.value.wait ? undefined : [body.value.id?.anchor];
    case "acquire":
      return body.value.resource?.account ? [body.value.resource.account] : undefined;
  }
  return undefined;
}

/** As the servers' domain.ShardAmong: SplitMix64's finaliser picks one of 4,096 buckets, which are dealt out evenly. */
function shardOf(account: bigint, shards: number): number {
  let key = BigInt.asUintN(64, BigInt(account));
  key = BigInt.asUintN(64, (key ^ (key >> 30n)) * 0xbf58476d1ce4e5b9n);
  key = BigInt.asUintN(64, (key ^ (key >> 27n)) * 0x94d049bb133111ebn);
  return Number((key ^ (key >> 31n)) % 4096n) % shards;
}
