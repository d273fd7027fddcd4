# The last check of version 4

It was made by someone who wrote none of the code. [The outside check](../internal/lab/outside/README.md) had none of version 4's features in its load, so its passes said nothing of them.

## The ten seeds

These were chosen, and committed here, before any was run. Each is run once, on the last code. They are sized for four cores, two at a time, so they have half the usual rate.

```
-seed 4101 -shards 2 -machines 6 -doors 2 -growing -publishing -mirror -rate 100 -duration 70s
-seed 4102 -shards 2 -growing -publishing -shipping -rate 100 -duration 70s
-seed 4103 -scene repair -rewind -rate 100
-seed 4104 -scene burst -shipping -rate 100
-seed 4105 -shards 4 -machines 6 -doors 2 -publishing -rewind -rate 100 -duration 70s
-seed 4106 -shards 8 -machines 6 -faults all -power -rate 100 -duration 70s
-seed 4107 -shards 2 -replicas 5 -publishing -rate 100 -duration 70s
-seed 4108 -restored -shards 4 -machines 6 -shipping -rate 100 -duration 70s
-seed 4109 -faults step-clock,kill,pause,hand-over,reboot,cut-off,kill-majority -rate 100 -duration 70s
-seed 4110 -shards 4 -machines 6 -faults mixes -salvage -rate 100 -duration 70s
```

They replace seeds 2101 to 2110, and are lighter: those had 200 stories a second for 90 or 120 s. Before any was run, 4103 and 4105 were changed from `-mirror` to `-rewind`.

## What was added

The changelog's new features became P160 to P168 of [the list](../internal/lab/outside/PROMISES.md). Each has a rule, and together they have 22 planted breaches, all of which were caught in a real record.

| Feature | In the load | Wrong guesses |
|---|---|---|
| Screening, decline codes, details, a feed's terms | Every run | |
| `tollgate changes` | Every run with a place for backups | After a takeover the new cluster backs up to the mirror, so a stream from the first place rightly waits for ever. A restore to the end of the logs undoes nothing. So `-rewind` restores to an earlier time |
| Moves with no file copied | `-growing -publishing` | `--copy true` had looked like no copy, but the commands wrote to the bundles that the servers read. They now run where an empty folder hides those |
| A published limit | `-publishing` | Hiding the bundles copies every mount, so with `-power` a disk never came back. That pair is refused |
| Repair | The scene `repair` | The check did not read `witness_moves`, and so took a moved witness for a dead one |
| Valves | The scene `burst` | 12,000 payments at once took 0.7 s, and a build that printed each wait showed that no valve had closed. With one shard running for a twentieth of the time, 2,700 waited at valves, at both leaders. The record itself cannot show that |

CI gains no servers and no timing: it holds a written record to the new rules.

## Trials of the check itself

These ran on the servers of e468ec92 to b7941ddc, on four cores beside other runs, at 60 or 100 stories a second. The check changed between them, so docs/results leaves them out.

| Seed | Run | Result |
|---|---|---|
| 1 | `-growing -publishing -mirror` | P164 broke once: the wait after a takeover, above |
| 2 | `-scene repair -rewind` | P167 broke twice: `witness_moves`, above. Two older planted breaches were missed, since they need another kind of restore. They are now planted only where there is one |
| 3 | `-scene burst`, three times | P3, P19, P25, P35 and P69 broke in the first, since the burst gave no vote timeout and the check compared its terms with the default. The second held, and the third was stopped once it had shown the valves |
| 4 | `-scene burst` | Held |
| 5 | `-restored -shipping -publishing` | Held |
| 6 | `-growing -publishing -rewind` | Held |
| 7 | `-faults all -power -publishing` | It could not finish: the disk that never came back, above |
| 8 | `-shards 8 -faults all -power` | Held |
| 9 | `-faults mixes -salvage` | Held |

## The testers' checkers

Earlier testers left thirteen programs outside the repository, written for 62de3b6. Each ran once on e468ec92 with its defaults, on the same crowded cores.

| Checker | Result |
|---|---|
| Controls, operators' commands, growth, storage, leases, upgrade, payrolls, clients, recovery, the stricter record | Passed |
| The scheme's rules | **Failed**, with one order "paid twice" and 23 wrong answers to `GetOrder`. It predates [a raise's inheriting its hold's order](bugs/raised-order-is-paid-twice.md). With that rule, none was paid twice, and three answers named another hold that had timed out. The guess is a raise that was authorised unseen. A third run would have counted such raises, but had none and no breach in 206 paid orders. So those three are not explained for certain |
| Disasters | **Failed**: it activates one cluster twice, which is P489, and withdrawn. Without that step it passed |
| Odd calls | **Failed**: its table of rights lacked the new calls. With them, one complaint is left: `PublishLayout` refuses a malformed file with a message of several lines. Only operators get that, and it is not mended |

## The power cuts

| Commit | Run | Result |
|---|---|---|
| e468ec92 | All twelve tests, after the proof, on crowded cores | Ten passed. **`TestPowerCuts` failed** in its tenth round, as its README said that it would: a shard waited for a vouch. **`TestHiccups` failed**: its 27 rounds passed, but the closing read of 10,724 payments ran out of its 90 s. Servers that were then started on its disks had the eight unanswered ids as committed, and passed a full audit |
| 3e7adeb1 | `TestPowerCuts`, replaced | Passed: 26 rounds and 121 cuts |
| 7185f861 | `TestPowerCuts` with 8 shards, which share their syncs, after the proof | Passed: 36 rounds and 266 cuts |

They were not repeated on the last code, for want of time.

**One fault was replaced.** "Everything, and a disk of each shard lost" asked the cluster to heal by itself, which [the budget](../docs/protocol.md#the-budget-of-faults) no longer promises. So the test ended when it first drew that fault, and never reached its closing read.
The rig now vouches as the servers advise, in that fault only, and checks the same data. A new fault loses one leader's disk in a blackout, and must heal with no vouch. A second tester read the change.

## The ten runs

They ran once each on 5833aa52, as `taskset -c` four cores and `internal/lab/outside/release seeds FOLDER`. The servers changed once more afterwards, in how much work a swamped voter is given.

| Seed | Attempts | Stalls of the checker | Result |
|---|---|---|---|
| 4101 | 169,023 | 228 | 127 held. **Broken: P7 in 20 of 38,381, P9 in 62 of 44,805, P64 in 7 of 3,489, P131 in 1 of 383, P132 in 1 of 378** |
| 4102 | 156,124 | 223 | 130 held. **Broken: P7 in 5 of 36,554, P9 in 211 of 37,406, P131 in 28 of 379, P132 in 19 of 365** |
| 4103 | 45,695 | 0 | 126 held |
| 4104 | 105,787 | 3 | 127 held |
| 4105 | 82,145 | 6 | 132 held |
| 4106 | 79,141 | 9 | 130 held |
| 4107 | 76,490 | 27 | 131 held |
| 4108 | 69,819 | 30 | 132 held |
| 4109 | | | Stopped before its verdict: time ran out |
| 4110 | | | Stopped before its verdict: time ran out |

No run lost anything or gave a wrong answer. **Two broke promises of time, and were not run again.** They were the two that grow, and ran side by side: 20 servers and both loads on four cores. That sizing was a mistake.
The checker itself stalled over 200 times in each. In one late stretch that was read, most answers to one client took 1 to 3 s, at two doors. So want of processor time is the likely cause, but it is not proven: trials 1 and 6 grew in the same way at 60 stories a second, and kept those promises.
Whoever repeats them should give each growing run four cores of its own.

## The ten runs again, on the last servers

The servers had changed, so all ten ran once more, at 1a5e799a. Each had four to seven cores, which only work at idle priority shared. **No promise broke in any,** and the checker stalled once in all.

| Seed | 4101 | 4102 | 4103 | 4104 | 4105 | 4106 | 4107 | 4108 | 4109 | 4110 |
|---|---|---|---|---|---|---|---|---|---|---|
| Promises that held | 136 | 136 | 126 | 127 | 132 | 130 | 131 | 133 | 128 | 127 |
| Attempts, in thousands | 116 | 107 | 48 | 97 | 95 | 85 | 88 | 84 | 87 | 83 |

The checker of the scheme's rules ran twice more there, with its rule for raises. It had no breach in 5,070 paid orders, and 16 of those had a raise that was authorised unseen. So that guess about its three answers is likely right.

## The heavier seeds are back

Replacing seeds 2101 to 2110 had eased the release's workload, so they are back in `release.txt`, beside the new ten. They ran once at c6dc35b1, on the same servers. **2103 to 2110 held.**
2101 and 2102 did not grow, and so broke P22 and P147: in putting `--copy` back into the check, we also gave it to `machine add`, which has no such flag. That is mended, but there was no time to run them again, and docs/results leaves them out.
