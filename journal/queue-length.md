# How long a queue to allow

## The problem

A door [narrows a shard's window](overload.md) when answers show a standing queue. A short limit keeps waits low in an overload. But on a machine that could only just carry 40,000 payments
a second, a limit of 100 ms made `failover --full` far worse than it had been with older code. Waits there pass 100 ms without any excess of load. So doors refused work,
the batches that would have caught up stayed small, and clients held the rest back.

## The options

| Limit | In a storm | In `failover` on a nearly full machine |
|---|---|---|
| 30 ms | 22,200 commits a second with no reconnections, against 27,400 at 100 ms. | Not run |
| 100 ms, the first choice | 34,737, against 43,529 at 300 ms. | The p99 after the faults was 1 to 22 s, where older code had 0.7 to 1.7 s. |
| 150 ms | 38,692 and 39,620, against the same 43,529. On a busy host it gave 28,612, against 27,709. | Not run |
| 200 ms (`2062197`) | Payments that outlasted the time for which a leader holds a request fell from 4,300 a second to 600. | At 50,000 a second, the p99 after the kill was 15 s in one run of two. The older rules had 1 to 8 s in four. |
| **300 ms** (`054d86a`) | See above. | The p99 was 1.1 to 2.8 s. At 50,000 a second it was 6 and 8 s. |

## The choice

The limit is 300 ms. The evidence against 200 ms is thin. But a cluster that is a little too full is more likely than a storm, and a longer queue makes larger batches, which is how such a cluster catches up.

## What we got wrong

We chose the first limit by looking only at storms. An independent check found the harm to `failover`, by running it beside the older code.
