# How goodput in an overload is measured

## The problem

The `storm` drill finds a cluster's best rate, offers three times as much for 20 s, and divides the commits a second by that best. The target is 0.8. But the best rate is hard to find, and the ratio
depends on it. At `7abb553` the full drill gave 0.86, 1.14 and 1.15, and a ratio over 1 means that the best was not found. An earlier commit on a similar machine had a best of 38,170 a second,
against which those runs are 0.57, 0.77 and 0.87. We did not find out whether the machine or the code had lowered it.

## The options

| Option | For and against |
|---|---|
| Raise the load until the cluster falls behind, and take the best 2 s. | This was the first version. It ends within seconds of falling behind, so it can miss the best. |
| **Add a second, gentler rise** (`f637a74`). | Chosen. It can only raise the best, so it is at least as strict. |
| Hold a steady load just under capacity, for longer. | This would be fairer. But it also makes a failing drill easier to pass, so it was not adopted. |

The rig changed in two other ways. Each server is kept to one core, because with two more threads the generator could not overload it. The small drill has up to four load processes, because one ran 2.5 s late.

## What the measure can show

These are the ratios of the full drill, through several rounds of changes to [the shedding](admission.md). [The results](../docs/results/runs.md#drills-storm) have each run, with its best rate and its recovery.

| Commit | Ratios |
|---|---|
| `054d86a` | 0.90, 0.71, 0.74 and 0.71 |
| `e311ebc`, with [cheaper overloads](overload-costs.md) | 0.85, 0.70 and 0.94 |
| `334ab7a`, without them, alternating with the next row | 0.68, 1.01 and 0.76 |
| `e311ebc` again | 0.66, 0.69 and 0.59 |
| Before the changes that came from counting requests | 0.90, 0.62, 0.66, 0.85 and 0.65 |
| After them | 0.81 and 0.68, and then 0.72, 0.59 and 0.90 |
| `ee41276` | 0.96 |
| `ae58768` | 0.97, 0.76, 0.64, 0.72 and 0.52 |

**The measure cannot tell these versions apart, and the target is missed more often than not.** There are four reasons.

- Two copies of one storm, side by side on one machine, differed by up to a third. One commit's goodput ranged from 25,000 to 40,000 a second, and another's best rate from 22,000 to 38,000.
  The small storm lasts only 4 s, so one stall decides it.
- The best is two good seconds of an empty store, and the storm is twenty ordinary ones. In one storm the mean was 0.77 of that storm's own best two seconds. So a cluster that lost nothing to a storm could still miss 0.8.
- A change that helps a mild overload also raises the best, and so the storm, which is three times the best. One round of changes raised it by a fifth.
- Much of the gap is not the storm's doing. Beside a plain load just over capacity, the storm committed 0.96 and 0.80 as much. In one run a steady overload kept only 0.7 of the best half a minute later.
  The reconnection of every terminal costs about one second of the twenty.

## What we got wrong

We took the whole gap for the cost of refusals, and added rules to close it. At `ee41276` applying entries took 24% of a leader's time at the best rate and 23% in the storm, with leaders full and followers about 85% full.
From that we concluded that nothing was left to remove, but [counters then showed a limit](full-entries.md) that no profile could. Counts of requests and shares of a profile vary much less than this ratio, so judge a change by those.
