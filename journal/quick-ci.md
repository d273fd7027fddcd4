# CI in lanes

**Problem.** `.ci/run` took 42 to 59 minutes on 32 cores. It ran eight rounds in turn, most of which left over half of the cores idle, and the first round that failed ended it. So one failure left no time for another run.

## The decision

[tools/ci](../tools/ci) reads the tree, makes a job of each package, tagged file, drill and script, and gives each job cores that no other uses. [docs/testing.md](../.ci/README.md) has the widths.
The checks of the checks went to `.ci/run deep`. So did the detector's run of the simulator, `shard` and `leader`. If either of the last two comes to start a goroutine, the plan puts it back.

| Option | Why it lost |
|---|---|
| Overlap the rounds, at a lower priority | [It was tried](steady-ci.md#rounds-run-over-each-other), and three tests failed |
| Split `go test ./...` too | It is the README's command, so CI should run it whole. It took 510 s on six cores, which fits |
| Start any job that fits | In the dry run, narrow jobs kept the widest drill out until the last 240 s. Now a job [passes another](sharing-the-disk.md#the-decision) only if it should not delay it. |
| Order by time multiplied by cores | 1,570 s against 1,566 s in the dry run, and the builds whose length is least known came last |
| Five cores for each drill under the detector, as the old step's 32 for seven | Thirteen of the 14 that were tried passed, but used up to 4.0 on average, and [`grow`](#grow) did not end. The old ones could borrow idle cores. They now have six |

Packages are much quicker on a few cores of their own than in the old crowd. These are single runs of 71c58930's tests, with the machine's other cores busy:

| | Old step, on 32 shared cores | Now |
|---|---|---|
| `lab/released` | Over 320 s | 71 s, in `go test ./...` on six cores |
| `node/leader` | Over 320 s | 55 s, likewise |
| `lab/released`, under the detector | 534 s | 230 s, on three cores |

The total is now set by the cores that lanes hold, and no longer by any one job. Many lanes are half idle, as their tests wait on timers. We took narrower ones for the next gain, but lanes turned out to [share the disk](sharing-the-disk.md).

## No test was lost

[steady-ci-tests.txt](steady-ci-tests.txt) has each test and long drill that ran at 71c58930, and how it was built: plain, with the detector, or with the portable poller. This prints those that neither `.ci/run` nor `deep` runs now:

```
awk '{ for (i = 3; i <= NF; i++) print $i, $1, $2 }' journal/steady-ci-tests.txt | grep -vxFf <(.ci/run -list; .ci/run -list deep)
```

On 71c58930's tests it prints nothing, of 4,228. A test that has since been renamed or replaced shows there. A job fails if a test that `-list` gives it does not run.
Nine have been replaced. Eight were in `ops/salvage`, and tested promises that version 4 withdrew. Someone who wrote neither compared each pair.

| Gone | Its place is taken by |
|---|---|
| Three on old copies of disks, and one on the fallbacks by which they were judged | `TestAnOldCopyHasAllThatPrecedesTheReportedTime` |
| One on which sets of disks lose nothing | `TestEverySetOfDisksHasAllThatPrecedesItsReportedTime` |
| One on what a move left behind | `TestWhatAMoveLeftBehindIsUsedIfNothingElseIs` |
| Two expected failures, on a second restore and on an old copy of the folder | `TestAGrownClusterGoesBackToItsRestoredPointAsANewOne`, and `TestAnOldCopyOfTheFolderGivesNoGenerationTwiceThoughThePlaceIsLost` |
| One in `node/peer`, on when replicas share packets | `TestReplicasThatAreAtWorkTogetherShareEvenRaftsPackets` |

Examples run with their packages. Benchmarks, reproductions, planted bugs, models and fuzz targets are found by pattern, as before.

## What failed now and then

All runs were on a machine whose other cores were busy. No test was changed.

| Test | Runs | Finding |
|---|---|---|
| `TestAGatewayThatIsOfferedThriceItsBestKeepsNineTenthsOfItAndRecovers` | 4 of 4 passed. `processor` kept 1.074, 1.035, 0.976 and 0.992, and `database` 1.005 to 1.009 | [Its yardstick moves](#a-yardstick-that-moves) |
| `grow`, under the detector | One, on five cores, stopped after 290 s | [Slow, and not hung](#grow) |
| `TestALaterThreadsChildIsKilledBeforeAShortLeaseEnds` | 9 of 9 passed, eight of them on one core | Not reproduced. Its search [costs more with more processes](steady-ci.md#the-kill-within-10-ms), so `heavy` starts last |
| `TestAnOperatorFindsACostlyMemberAndCutsItsBudget` | 5 of 5 passed: with its package, under the detector, on one core, and there beside 24 and 70 busy loops | Not reproduced. By reading, a meter forgets after 10 to 20 s, and the test needs five commands within that |
| `TestDemo` | 3 of 3 passed: with its package, under the detector on three cores, and on one core | Not reproduced. Its [one failure](steady-ci.md#thirty-two-packages-under-the-race-detector) was on shared cores |
| `TestTypeScriptClient` | 1 of 1 passed, on four shared cores | Not reproduced |

### A yardstick that moves

The case `processor` once kept 0.83 of its best, and needs 0.9. It measures that best for 3 s, and compares it with the next 20 s. Its gateway's work is a fixed number of hashes.

We first suspected the leader's lulls. But in the leader's model the same storm kept at least 0.95 at each of 100 phases of the lull's clock, for voters of 50 and of 190 a second.

Then we took Tollgate away. A loop that only hashes, alone on a core, did 190,000 to 272,000 blocks in a second. Its 20 s over its previous 3 s ranged from 0.87 to 1.14, and was under 0.9 in 4 of 92 overlapping windows.
So on a busy virtual machine this case can fail with a perfect leader. `database`, whose work is a sleep, does not vary. That 0.83 had this cause is likely, and not shown.

The test [now measures the host's speed too](steady-ci.md#a-yardstick-that-allows-for-the-host).

### grow

On five cores under the detector, the drill's load alone nearly fills them. Its first audit ended at 116 s, and asking again for the 11,325 payments made by then took another 144 s. A dump of its goroutines showed it going on to its next check.
The load goes on during these checks, so a slow check leaves more for the next. Our first guess, that it chased a feed which grew faster than it read, was wrong. Its lane is twice as wide as the other drills'.

The hang that once failed CI was in `TestAnUnbornShardThatLosesAllItsDisksBeginsAgain`, and [is fixed](bugs/unborn-child-that-loses-its-disks-blocks-growth.md).

## The first whole run

It took 1,628 s on 32 idle cores, with Go's build cache empty, and 3 of its 193 jobs failed. One of those was stopped by hand. The others had all ended at 1,544 s.

| Job | Cause |
|---|---|
| `sim` | Fresh seeds, of which 23 in 789 then failed. Version 4's rules had had too few seeds. Two causes were faults of the system: witnesses' clocks stood in for a replica's too often, and [a stand-in disk](bugs/empty-disk-rejoins-on-a-forks-wrong-side.md) made a true one count as old. In the rest the shard rightly waited, and the simulator did not know the new budget of faults |
| `race:internal/ops/salvage` | [A real hang](bugs/activation-outruns-a-slow-shard.md) |
| `heavy`, in `TestExportAndRotateSyncTheirLastStep` | The test removed segments from its copy of the archive, and left their new heads. It now removes those too, and asserts the same |
