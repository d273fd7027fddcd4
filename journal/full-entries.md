# Full entries skip the batch interval

## The problem

A leader collects calls for one batch interval, and then logs them as one entry. Under load the interval stretches to 20 ms, and an entry holds at most 1,024 calls.
So **a shard could not take more than 51,200 calls a second**, however much processor time it had. No profile showed this. We found it by printing the servers'
counters four times a second in a storm, and seeing that each leader logged 46 to 49 entries a second.

## The options

Both ran on one 32-core machine, on which one commit's best rate ranged from 43,000 to 65,000 a second.

| | Every entry waits (`3524dd4`) | A full entry goes at once (`9b08ae0`) |
|---|---|---|
| Commits a second in a storm of 165,000 offered | 46,600 and 49,500 | 47,100 |
| Refusals a second by leaders, in that storm | 23,000 and 28,000 | 11,000 |
| Commits a second in `hot-debit.yaml`, with 70,000 offered for 8 s, alternating | 43,224, 50,048 and 52,240 | 65,078, 67,693 and 57,417 |

The last cell was measured at `4b58633`, which also had [a rule that was later removed](admission.md).

## The choice

A full entry does not wait for the interval. This matters to a leader that has cores to spare, as the last row shows.

## What we got wrong

We hoped that it would raise the goodput of the `storm` drill, and it did not. A leader there has one core, which fills at about the same rate.
That coincidence is what had hidden the limit, as it had hidden [a similar one for overdue payments](pile-up.md#the-second-round).
