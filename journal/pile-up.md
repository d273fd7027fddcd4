# 300,000 deadlines at once

**Problem.** Termination promises a decision within 5 s of a deadline, and the `pile-up` drill has 300,000 fall due on one coordinator in the same second. It is met in one run on a quiet
machine, with little to spare, and missed on a busy one. `docs/results/drills.jsonl` has every run.

| Version, 48 servers on one machine | Worst overrun | Other payments' p99 meanwhile |
|---|---|---|
| One thread a server, quiet machine, 10,000 payments/s besides | 15.6 s | 33 s |
| Up to three threads, and a cheaper heap; busy machine, 1,000/s besides | 6.6 s | 0.2 s |
| The same on a quiet machine, 10,000/s besides (`0369a03`) | **3.7 s** | 0.2 s |
| On the busy one, with overdue slices skipping the pace. Not kept | 8.0 s | 0.6 s |

Slices of 4,096 in place of 1,024 were no faster, and cost an election.

**Where the time goes.** `BenchmarkExpiry` puts the state machine's part at 9 to 18 µs a payment on a busy machine, which alone is 3 to 5 s. In a profile of the three replicas, applying was a quarter of their time, and Pebble half:
each payment's open row and part are deleted and its outcome written, and the flushes and compactions that follow fall in the same seconds.

**Wrong guesses.** That the pace was the cap, since 1,024 each 20 ms is 51,000 a second: lifting it did not help. That touching a slice's payments together first would help as it does for accounts: the runs were inconclusive, and it was dropped.

**For more margin.** Stop doing anything for each payment before the shards hear. One message on each link, "abort all of mine that were due by time T", is enough: the link's order puts every commit before it, and a
coordinator already treats an overdue payment as aborted when it is touched. Participants would need each part's deadline. The rows could then be written at leisure. It changes the protocol, so the model comes first.
