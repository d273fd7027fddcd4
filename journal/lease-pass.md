# No pass for a lease holder's payment

## The problem

On a machine that cannot carry its load, the rolling restart in `failover` fails a few clean payments. Under `taskset -c 0-15`, which leaves it half of its cores, it failed 7 and 13 at `3524dd4`, and 0, 6 and 7 at `4b58633`.

We read the history of the eight payments that failed in the last of those runs, one of them before the restart. Four never got their lease. Three had their votes, but waited behind a lease until their deadlines.
The eighth suggests why: **its proposer held a lease, and its payment was refused eight times in 11 s**, until the lease was lost. Refusing a holder saves little, because it keeps the lease and the account's other debits wait for it.

## The options

| Option | Result |
|---|---|
| Treat a holder's payment as any other new work. | The failures above. |
| Give each lease on an account a [pass](overload.md) that exempts one payment from shedding (`a240a63`). | Only 10 of 217,456 such payments were refused. But `failover` on half the cores still failed 18, 5 and 12 payments, the first time beside other tests. |

A review also found three ways to abuse the pass:

- A lease on a quiet shard, for an account that was not in the payment, bought room on a full shard. That worked for 300 payments of 300.
- The pass outlived a release by ticket, and escaped the quota of requests in flight.
- It outlived the leader's own refusals.

## The choice

The pass was removed, and **the fault is not mended**. The next step is to trace the holders for which the other payments waited. Any new pass should cover only the leased account's own shard,
stay within the quotas, and end with any release or refusal. Judge it by `failover` on half the cores, and by [a flood from one member](who-refuses.md).

## What we got wrong

We thought that a hostile holder would gain only one call for each call that it got through. We also took refused holders for the whole cause, and the second row shows that they are not.
