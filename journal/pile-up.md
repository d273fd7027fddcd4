# 300,000 deadlines at once

**Problem.** Termination promises a decision within 5 s of a deadline, and the `pile-up` drill has 300,000 fall due on one coordinator in the same second. It was met on a quiet
machine and missed on slower ones. After [the second round](#the-second-round) it is met there in about half the runs. `docs/results/drills.jsonl` has every run.

| Version, 48 servers on one machine | Worst overrun | Other payments' p99 meanwhile |
|---|---|---|
| One thread a server, quiet machine, 10,000 payments/s besides | 15.6 s | 33 s |
| Up to three threads, and a cheaper heap; busy machine, 1,000/s besides | 6.6 s | 0.2 s |
| The same on a quiet machine, 10,000/s besides (`0369a03`) | **3.7 s** | 0.2 s |
| On the busy one, with overdue slices skipping the batch interval. Not kept | 8.0 s | 0.6 s |

Slices of 4,096 in place of 1,024 were no faster, and cost an election.

**Where the time goes.** `BenchmarkExpiry` puts the state machine's part at 9 to 18 µs a payment on a busy machine, which alone is 3 to 5 s. In a profile of the three replicas, applying was a quarter of their time, and Pebble half:
each payment's open row and part are deleted and its outcome written, and the flushes and compactions that follow fall in the same seconds.

**Wrong guesses.** That the batch interval was the cap, since 1,024 each 20 ms is 51,000 a second: lifting it did not help. That touching a slice's payments together first would help as it does for accounts: the runs were inconclusive, and it was dropped.

## The second round

On a slower machine the overrun was 5.3 to 5.8 s, and an open payment had grown from 903 bytes to over 1,000. The leader's thread was 70% busy, at one entry for each 20 ms. So the batch interval and the work were both the cap,
and lifting either alone showed nothing. That is why both of the guesses above had looked wrong.

| Change, each on top of the last | Result |
|---|---|
| None (`c94ae5e`) | Overrun 5.8 s; 1,008 bytes |
| Two overdue entries in flight; buffers grow by doubling (`rows.Room`, not measured alone); a large checkpoint's buffer is dropped after use | 5.6 s; 971 bytes. The thread was now full, and growing that buffer again took 0.6 s |
| Read 64 payments before working on them, so that their cache misses overlap (`commit/warm.go`) | `BenchmarkExpiry`, five times in turn: 9.0 to 13.3 µs became 5.7 to 8.7 |
| The timers' places in a table of their own. Not kept | 6.8 to 9.1 µs became 7.0 to 9.2, though the profile had put a quarter of the time there |
| The buffer is held by a weak pointer, so it serves a burst and then goes | A shortened drill took 4.9 s to drain |
| Slices of 3,072. Not kept, since old logs would replay differently | 4.1 s to drain |
| Four entries in flight, which share their syncs as one long slice does | **4.5 s**; 1,030 bytes |
| Payments and parts are found by a fingerprint of their id (`ee41276`) | 4.5 s; **866 bytes** |

The extra bytes were the checkpoint, of which there are two copies while it is written. No way of keeping its buffer helped, since the drill measures in the middle of one. The two maps from ids, at 80 bytes a payment each, were the better target.
The first index used a Go map, and the first warming used iterators, which added 3 allocations to every payment's 20. At `ae58768` `BenchmarkPayment` is as it was (medians of seven in turn: 10.5 and 10.5 µs), and `BenchmarkExpiry` is 6.3 µs for 9.9.

**It is not enough.** The independent check of `ae58768` took 5.8 and 5.2 s. Half an hour later one pair in turn took 6.1 s before these changes and 4.0 s after. So the gain is probably real, and the machine's speed wanders by as much.

**The price.** While a pile expires, other payments' p99 is 0.26 to 0.34 s, where it was 0.15 to 0.28.

**For more margin.** Stop doing anything for each payment before the shards hear. One message on each link, "abort all of mine that were due by time T", is enough: the link's order puts every commit before it, and a
coordinator already treats an overdue payment as aborted when it is touched. Participants would need each part's deadline. The rows could then be written at leisure. It changes the protocol, so the model comes first.
