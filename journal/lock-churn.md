# Why memory grows while locks come and go

**The problem.** `tollgate drill lock-churn --full` takes and leaves 5 million locks, and compares each server's resident memory in the last quarter with that in the second. It had given 1.13, against a target of 1.1.

**How it was traced.** One full run on four crowded cores, with a heap profile of all 12 servers every 15 s. It took 480 s and gave 1.088. The rows are megabytes, summed over the servers.

| After | 15 s | 30 s | 60 s | 120 s | 300 s | 360 s | 435 s |
|---|---|---|---|---|---|---|---|
| The lease table's pools, and its maps of pools and claims | 24 | 40 | 82 | 84 | 78 | 92 | 114 |
| The whole live heap | 279 | 325 | 395 | 395 | 402 | 440 | 454 |

Nothing is kept for a lock that has gone. There are two causes.

1. **The hostile member's hoard fills for a minute.** It takes new locks and keeps each for the longest lease. That is within its quota, and ends there. But quarters are counted in locks, so the faster the machine, the earlier the second quarter ends. In a run of under two minutes it ends before the hoard is full.
2. **Go's maps double with no more keys in them.** A deleted key leaves a tombstone, and a table that runs out of room splits. The two maps stayed near 39 MB for four minutes and then rose to 68, while the pools did not.
   A bare map with a steady 17,500 keys did the same, from 1.4 MB to 2.7, over 3 million insertions.

**Chosen.** The table makes its maps again each time that their keys have turned over 16 times. The bare map then stayed at 1.4 MB. The price is a copy of each, on the replica's goroutine, once in 280,000 acquisitions at that size.
A map of our own that leaves no tombstones would need no copying, but would be far more code for a few megabytes.

**Left as it is.** The first cause is a fault of the drill: it should let the hoard fill before it counts. That changes its timing, so someone else must check it. The full drill has not been run since the maps were changed. The small one, with 3 million locks, gave 1.05 at `3d9fea28`.
