# One deadline for each request

## The problem

The promised 2 s was five numbers in four files: 1.5 and 1.7 s in the router, 1.7 s for a parked call, 1.8 s for a payee's status and 1.9 s for a receipt. Two of them left out the time that a call had lain unread.
The calls that a feed, a settlement or a list of inviters needs each began their time afresh, so such a request could be answered late by a door that did nothing wrong.

## The options

| The deadline, from when a request came | Outcome |
|---|---|
| 1.5 s, which leaves more slack | A parked call is then refused sooner, and asked again sooner. In the simulation of overload, impolite terminals' goodput fell below its floor of 0.5. |
| 1.7 s, for the router's wait too | Not built. Clients and waiters count on leaving a door that is cut off after 1.5 s. |
| **1.7 s, and the router waits at most 1.5 s for a silent shard** | Chosen: `call.AnswerWithin`. The second number is when a shard counts as out, and no promise. |

## Payments that avoid a lost shard

`drill no-majority --full` ran three times at `f856265`, on a quiet machine of 32 cores. The target was at most twice the quiet p99. No such payment failed.

| p99 of payments that avoid the shard, ms | | | |
|---|---|---|---|
| A quiet spell | 68 | 67 | 66 |
| Its replicas are cut off from each other | 88 | 73 | 69 |
| Both followers are killed | 154 | 176 | 155 |
| Every replica is killed | 149 | 154 | 118 |
| Two are cut off from all servers, but not from terminals | 889 | 496 | 448 |

The target is met where only the shard is lost, and mostly missed where its doors are lost too. The likely cause is the terminals at those doors, which must move; that was not traced.
The first run also had 12 answers that took over 2 s. The slowest refusal took 2.13 s, while the load itself ran up to 0.45 s late.
