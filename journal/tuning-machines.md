# Tuning machines and doors

**Problem.** `peak.yaml --machines 6 --doors 32` should have a p99 of 100 ms and cost 250 µs a commit on 32 cores. Its pace, gaps, grace and threads had been reasoned, and never tuned.

**Chosen.** A local cluster whose replicas share machines gets two thirds of the crowded pace: 5 ms here, in place of 7.5. That buys waits with processor time. Nothing else changed.
**The cost is still far off, and the p99 has not been shown at full size.**

## The options

These ran at `a053e306`, with the commit "Let an experiment set the grace, the gaps, the polls and the threads" on top, on 32 cores that ran nothing else. The rate was the full 40,000 a second, with
`--terminals 40000 --standby=false --accounts 2000000 --warmup 3s --duration 8s`. Each row is one run. In none did a clean payment fail or a promise break. *Stolen* is processor time that the host withheld, of about 1,150 s.

| Pace, ms | Other | p50 / p99 ms | µs a commit | Packets | Syncs | Stolen, s |
|---|---|---|---|---|---|---|
| 7.5 | | 58 / 131 | 425 | 1.81 | 0.18 | 31 |
| 7.5 | Profiled; the generator ran 218 ms late | 52 / 379 | 383 | 1.81 | 0.18 | 3 |
| 7.5 | The witnesses' grace is a pace, not 2 ms | 49 / 127 | 375 | 1.80 | 0.17 | 2 |
| 7.5 | Doors poll twice in a pace, not four times | 53 / 140 | 367 | 1.80 | 0.18 | 6 |
| 7.5 | Machines with replicas have 5 threads, not 10, and their replicas keep none | 50 / 127 | 387 | 1.80 | 0.17 | 2 |
| 7.5 | The gap between those machines is a pace, not half | 63 / 140 | 415 | 1.76 | 0.18 | 39 |
| 7.5 | Doors have 1 thread, not 2 | 55 / 134 | 401 | 1.80 | 0.18 | 38 |
| **5** | | **38 / 69** | 474 | 2.61 | 0.26 | 1 |
| 5 | The grace is a pace, and doors poll twice | 38 / 72 | 440 | 2.58 | 0.25 | 0 |
| 5 | Doors poll twice | 545 / 4,044 | 413 | 2.12 | 0.09 | 387 |

Only the pace moved the p99. Two polls may save 4 to 7% of the cost, but one setting's runs differ by more, so that was not kept.
We expected racing marks to add many packets and syncs. A longer grace saved about a hundredth of each for a commit.

Both runs at full size met a starved host, which withheld 724 and 834 s. At 7.5 ms the cluster tipped over: 35,988 commits a second, 469 µs each, a p99 of 22.6 s, and 0.8% of clean payments failed, with no violation.
At 5 ms, with two polls, the run passed its time limit before it gave figures. At full size the generator takes 8.6 cores and not 4.5, so 5 ms leaves about 4 of 32 spare. That may prove too few.

## Where the time goes

From the profiled run. Shares overlap.

| | Shares of their own time |
|---|---|
| Machines with replicas | Replicas' work 68%, applying 21%, flushing paths 19%, the poller 18%, log syncs 9%, allocation 5%, the scheduler 4%, witnesses 1% |
| Doors | Writing to terminals 24%, the scheduler 11%, flushing paths 9%, allocation 5%, epoll 4%, sleeping 4%, ticks 3% |

In a smaller model on a crowded machine, `perf` had 47% of the doors' time in the kernel. Half of that was sending, which on loopback includes the receiver's TCP.

## What to do next, by expected gain

None of this is measured.

1. **Run 5 and 7.5 ms at full size on a quiet host,** with and without two polls.
2. **Fewer, fuller doors.** 32 doors and 6 machines have 384 one-way paths, which at 5 ms may send 77,000 packets a second: 1.9 of the 2.6 for a commit. Eight doors would send a quarter of those, with a quarter of the wake-ups.
3. **Let a door's gap stretch under load,** as a leader's pace does. When the host stalled, syncs fell to a third and packets by only a fifth. So overload sheds little of its own cost.
4. **Send answers when they are made.** A path's turn is not in step with the entries, so an answer waits half a pace for it, and a gateway's waits again at the door. A machine's leaders could log at one moment, and flush once after it. That is the likeliest way to 50 ms.
5. **Write to doors off the replicas' goroutines.** A replica flushes every path that is due before it syncs, so an entry may wait for 32 writes.
6. **Asynchronous writes, and then one log for a machine.** Syncs are 9% of those machines' time, so this is for the tail more than the cost.

Idle machines were not tuned. Doors do need each other's pings, since a standby's door watches the first one.
