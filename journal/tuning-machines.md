# Tuning machines and doors

**Problem.** `peak.yaml --machines 6 --doors 32` should have a p99 of 100 ms and cost 250 µs a commit on 32 cores. Its pace, gaps, grace and threads had been reasoned, and never tuned.

**Chosen.** Nothing changed. On a scale model a pace of 5 ms, in place of 7.5, halved the p99, so `2663d5db` made it the local default for shared machines.
**[At full size](#at-full-size) it tipped the cluster over, and was taken out. Both targets are missed at either pace.** [One beat](beat.md) has since replaced the pace, the gaps and the polls.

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

## At full size

**The small model chose the wrong pace.** These are `peak.yaml --duration 20s` at `69e3029a`, on 32 cores that ran nothing else, with each run in order. No promise broke. The first two rows ran in turns, and the others on two later machines.

| Layout | Pace, ms | p99 in the worst 10 s, ms | µs a commit | Packets | Clean payments that failed | Wait for the host, core-seconds |
|---|---|---|---|---|---|---|
| `ceb0ca6`, 48 servers | Its own | 25,076, 16,354, 2,165 | 679, 580, 494 | | 71, 10, 0 | 38, 16, 1 |
| 6 machines, 32 doors | 5 | 19,959, 10,293, 15,387 | 526, 528, 523 | 3.0 to 3.1 | 2,260, 110, 683 | 24, 1, 2 |
| 6 machines, 32 doors | 7.5 | 257, 1,167, 475 | 419, 443, 438 | 1.8 to 2.0 | 0, 0, 0 | 20, 3, 5 |
| 48 servers | 7.5 | 5,182 | 491 | 3.7 | 13 | 16 |
| 6 machines, 8 doors | 5 | A dial timed out while the terminals connected | | | | 40 |

At 5 ms the cluster tipped over on a quiet host too, and lost to `ceb0ca6` in the one quiet pair. The load takes 7 to 8 cores, and every run whose servers took over 19 had waits of seconds. At 7.5 ms they took 16.7 to 17.7.
So tune with all the terminals: a setting that spends processor time wins only while some is spare. The two paces did not run in turns, but their ranges are far apart.

- **Shards still cost.** `gateways.yaml --rate 100000 --machines 6` took 192 µs a commit with 16 shards, at a p99 of 99 ms. With 64 it collapsed to 25,995 a second and 753 µs, and half of the clean payments failed. That run waited 66 core-seconds for its host, against 1. With 256, a limit of 20,000 open files kept a server from starting.
- **Rest costs what it did.** 48 idle servers took 2.21 cores, and 256 shards on 12 took 3.49. The targets are 1 and 2.
- **A full `storm` takes eight minutes, and was invalid:** at three times 50,961 a second, its load ran 472 ms late at the p99.

## Where the time goes

From the profiled run. Shares overlap.

| | Shares of their own time |
|---|---|
| Machines with replicas | Replicas' work 68%, applying 21%, flushing paths 19%, the poller 18%, log syncs 9%, allocation 5%, the scheduler 4%, witnesses 1% |
| Doors | Writing to terminals 24%, the scheduler 11%, flushing paths 9%, allocation 5%, epoll 4%, sleeping 4%, ticks 3% |

In a smaller model on a crowded machine, `perf` had 47% of the doors' time in the kernel. Half of that was sending, which on loopback includes the receiver's TCP.

## What to do next, by expected gain

None of this is measured.

1. **Try two polls, and a longer pace, at full size.**
2. **Fewer, fuller doors.** 32 doors and 6 machines have 384 one-way paths, which at 5 ms may send 77,000 packets a second: 1.9 of the 2.6 for a commit. Eight doors would send a quarter of those, with a quarter of the wake-ups. But eight need [more than 20,000 files each](layout.md).
3. **Let a door's gap stretch under load,** as a leader's pace does. When the host stalled, syncs fell to a third and packets by only a fifth. So overload sheds little of its own cost.
4. **Send answers when they are made.** A path's turn is not in step with the entries, so an answer waits half a pace for it, and a gateway's waits again at the door. A machine's leaders could log at one moment, and flush once after it. That is the likeliest way to 50 ms.
5. **Write to doors off the replicas' goroutines.** A replica flushes every path that is due before it syncs, so an entry may wait for 32 writes.
6. **Asynchronous writes, and then one log for a machine.** Syncs are 9% of those machines' time, so this is for the tail more than the cost.

Idle machines were not tuned. Doors do need each other's pings, since a standby's door watches the first one.
