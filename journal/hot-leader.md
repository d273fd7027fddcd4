# What a payment costs a hot leader

## The problem

One goroutine receives a leader's calls, applies its entries and answers them, so it limits a shard. [Offered 70,000 payments a second](overload-rules.md#a-window-that-shut),
one shard committed about 48,000, where the design before admission committed nearly all. Profiles of the two, at 40,000 a second, gave 19 and 14 µs a commit on that goroutine.
Of the difference, a third was in `Apply`, and most of the rest in receiving calls and in tracing.

By line, much of the time was not work at all. It was the first read of a request that another core had decoded, or of a payment that had waited 100 ms for its vote.

## The options

Each row adds to the one above. They ran six times in turn, on a 32-core machine that ran nothing else, with `hot-debit.yaml` offering two shards 120,000 a second.
The leader's own counters were read for 4 s.

| Change | Commits a second | µs a commit | Kept |
|---|---|---|---|
| None | 27,600 to 40,400 | 23.4 to 34.8 | |
| Short keys for the leader's maps; a payment in one allocation, not five | 37,800 to 44,600 | 21.2 to 25.0 | Yes |
| Read 64 calls and their payments ahead, so that the cache misses overlap | 41,700 to 47,700 | 19.8 to 21.3 | Yes |
| Hash an id where it lies; price a call once; size a checkpoint's buffer by the last | 48,800 to 52,200 | 18.2 to 19.3 | Yes |
| A profile-guided build | 43,600 to 53,600 | 17.6 to 21.5 | No |
| Send two entries at a time, before applying the last two | 45,700 to 49,500 | 19.1 to 20.7 | No |

The first row always ran first, and was idle for a while in four of its runs, so trust its best figures. The changes within a row were chosen by their shares of the profile, and not timed apart.

## The choice

The first three stay. `Apply` does what it did, and the recorded logs replay to the same hashes. In `BenchmarkPayment` a payment makes 17 allocations, not 21. An open payment takes 16 bytes more.
They have not been timed against the design before admission, so we do not claim that the gap is closed.

**There is no `default.pgo`.** Its gain could not be told from noise. And Go compiles every dependency again for a program that has a profile, and again for its tests:
from an empty cache, building the tests and their server took 685 s of processor time, and a profile added 883.

## What we got wrong

- **We thought that the leader also idled**, behind its windows, its marks or its four entries in flight. In an overload it does not: it slept for under 1% of the time in most runs, and waited for its disk for 5%.
  So overlapping replication with applying gained nothing.
- We expected admission's maps and meter to be dear. They are about 3% of the profile. The dear maps were those whose keys held a whole id, or had padding.
- Reading ahead within one packet missed most calls, since a door's packet has only a few. It now spans packets, which was not timed.

What was left was flat: no function had over 6% of the profile. [The serial core](serial-core.md) went on from there.
