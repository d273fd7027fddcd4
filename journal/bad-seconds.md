# What storage and the collector put in the tail

**Problem.** At `58cd319e` the full peak on one machine, with `--window 10s`, had a p99 of 191 ms in its worst 10 s and 113 in the median second. A machine with eight replicas took 3.3 GB.

**How we knew.** `b86be097` counts compactions, page faults, collections, and syncs and turns of over 10 ms, in each second. It has a switch for each change below. It showed two causes.

1. **All 48 replicas rewrote all their accounts in the same seconds.** Each segment forced two flushes: one to remove its rows' files, and one to note that it was archived. Every sixth flush starts a compaction.
   The first segment after a start forced one too. They wrote about 500 MB in three seconds, and the p99 rose to 111 to 174 ms from about 70.
2. **The heap touched fresh memory for the first 15 to 25 s of a load,** with up to 100,000 faults a second. Go lets as much garbage gather as there is live memory, and that was 1.2 GB, mostly accounts.
   On these virtual machines a fresh huge page took 5 ms.

## Chosen

| Change | What it gained by itself |
|---|---|
| Removing files and dropping segments wait for the replica's own flush, unless a third of the room is at stake or little is kept | One shard at 2,500 a second for 280 s compacted 110 MB, not 1,266. At the peak, compactions took 3 µs a commit, not 16, and flushes 1.4, not 2.8 |
| A compaction rests 15 ms after each 64 KiB, unless a flush has found one still running | Not timed apart. In the best run the seconds with compactions had a p99 of 54 to 65 ms, like the others |
| Garbage may be 256 MB or twice what the collector scans, but never more than is live. `GOGC` overrides that | 2.3 GB, not 3.3, and about 1,000 faults a second. Marking costs 3 µs a commit, not 1.2 |
| Huge pages for all that heap, not only the gibibyte that the accounts fill | Not timed apart. Applying took 38 to 43 µs a commit, against 41 to 45 |
| Each replica has its own moment of the second for checkpoints | Not timed apart |
| A replica yields before a write, at most every 5 ms, so that Go's monitor does not take its processor and then poll | On 4 cores the busiest machine's monitor took 0.06 s of 11, not 0.32. The total did not change measurably |

Together, on 32 quiet cores and in turn: `bench workloads/peak.yaml --machines 6 --doors 32 --terminals 50000 --parts 16 --window 10s --duration 28s`.
That was the experiment's code before the beat's shared steps were removed. The history was not checked, and no clean payment failed.

| | Without | With |
|---|---|---|
| p50, ms | 49, 44, 43 | 39, 42, 36 |
| p99 in the median second | 79, 68, 68 | 62, 60, 56 |
| p99 in the worst 10 s | 144, 96, 106 | 71, **141**, 59 |
| All servers' µs a commit | 440, 429, 436 | 427, 444, 438 |
| Syncs a commit | 0.26, 0.29, 0.30 | 0.35, 0.31, 0.39 |
| Wait for the host, core-seconds | 21, 4, 2 | 8, 5, 2 |

The cost did not fall, since the beat quickened and spent the gain on more rounds. **The second run's bad spell is not explained.** It began with 449 slow syncs in one second, before any compaction had ended,
and for the last 12 s turns and collections were slow too. The replicas' own flushes begin at about that time, but did so in the other two runs as well.

## What is left

The aim was 10 µs a commit, and is missed. These are µs over all replicas, in the runs above. The floors are reckoned from about 330 bytes a payment on each of three replicas.

| | Now | Floor | |
|---|---|---|---|
| Syncs of logs and witnesses | 24 to 29 | 75 µs for each | [Only fewer would help](one-log.md) |
| Allocating | 14 | 0 | Spread over the whole path of a payment |
| Sealing | 9 to 10 | About 2, for SHA-256 and Snappy | No part is over a sixth |
| Compactions and flushes | 4 to 5 | About 1, to write each page of accounts once | |
| Sorting and writing checkpoints | 3 to 4 | About 0.5, for a copy | Up to half is the kernel's writing to fresh pages |
| Marking | 3 | | |

## Wrong guesses

- That the checkpoint held up the replica's goroutine. It takes about 0.6 ms there, once a second, so fewer would gain under 1 µs. A profile of its waits showed none for the store.
- That collections made the bad seconds. They last 15 to 40 ms, and the seconds with one look like the others.
- That accounts were rewritten because there are many. It was the flushes. With the usual window of an hour, segments are minutes apart, so **most of the first gain is for short windows and very busy shards.**
