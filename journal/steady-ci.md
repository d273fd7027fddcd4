# Tests that fail by chance

**Problem.** Two of four changes had been refused by CI, each for one test that depended on timing. Then sums, witnesses, new rules for rejoining, the copier and log shipping arrived together.
So the slow tests were run on a crowded machine: 32 cores, with a load average of 90 to 450. Each failure was put down either to the code or to the crowd.

## Real servers

| What ran | Result |
|---|---|
| All 28 drills | Passed |
| The 27 `heavy` files | One failed: [the kill within 10 ms](#the-kill-within-10-ms) |
| The outside check | It could not finish. A restored cluster now inherits its archive, and the checker wrote that key a second time. With that mended, no promise broke in five runs, one of them under the race detector |
| The 23 drills that overload nothing, under the race detector | No race. `failover` failed: shard 0 opened no account in two minutes |
| The five drills that overload, under the race detector | Passed |
| The tests of the server, the node, the operators' tools, the command and the client, under the race detector | No race. Three links in the documents were broken |

`failover` looked like a stall that the witnesses had brought, since it came just after a rolling restart. That guess was wrong.
ceb0ca6 and the new code were run side by side on the same crowded cores. This time ceb0ca6 failed, at the same step with the same message, and the new code passed. They used 260 s and 268 s of processor time.
The drill's load does not slow down, so servers that get too little processor time for it stay behind. CI gives each such drill nearly five cores, and nothing was changed.

## The kill within 10 ms

`TestALaterThreadsChildIsKilledBeforeAShortLeaseEnds` had two causes. Its thread waited up to 19 ms for a processor. And the search itself took 6.4 to 9.9 ms, among some 680 processes, of which 90 had to be read.

| Step | Time counted | Failed |
|---|---|---|
| At first | 6.8 to 27 ms | 17 of 25 |
| The test leaves out the wait for a processor, and demands that the child is killed before the job | 5.3 to 11.2 ms | 2 of 12 |
| The search also begins after the parent's id, and kills each child as it finds it | 3.6 to 7.9 ms | 0 of 12 |

It later failed a whole run of CI, at 11.1 ms. Timing each step showed that 2 of its usual 3 ms are the kernel stepping over the job's 9,000 threads as it lists `/proc`, and a busy host multiplies that.
These ran in turns with the search above, on a crowded machine. The test is unchanged.

| Step | Time counted | Median | The search above |
|---|---|---|---|
| Listing only the ids after the parent's. We guessed that the older processes were the cost | 2.4 to 20 ms, in 20 runs | 4.2 | 3.0 to 21, with a median of 4.4 |
| **Listing the newest 512 ids first** | 0.57 to 3.6 ms, in 25 runs | 0.74 | 3.0 to 4.5, with a median of 3.6 |

A child that is older than those ids is found as late as before.

ceb0ca6's search fails both of the new test's checks. A process namespace for the test gave 1.2 to 2.6 ms. It was dropped, since it hides a cost that users pay. The test still keeps time, so it stays `heavy`.

## The simulator's stories

A story is deterministic, so it never fails by chance on one commit. But any change that draws one more random number tells it anew. `-stream N` does that on purpose. These are the failures on streams 1 to 40:

| Story | ceb0ca6 | With witnesses | Now |
|---|---|---|---|
| `TestPaymentsGoOnWhileThePlaceHangs…` | | 7 | 0 |
| `TestAShardThatHasJustTurnedSlowDoesNotSplitItsVotes` | 9 | 15 | 2 |
| `TestALeaderWithFewOrSlowPathsServesEveryDoor` | 9 | 2 | 2 |
| `TestACopyStartsAgainIfItsDonorIsLost` | 8 | 0 | Not run again |
| `TestALeaderWhoseDiskIsBrieflyTheSlowestStays` | 2 | 2 | 2 |
| `TestALeaderWhoseSlowSyncsVaryHandsOver` | 1 | Not run | 1 |
| `TestASlowShardTellsAStrangerNoSooner…` | 15 | 15 | 7 |

The first read a log during its sync, when its end had moved and its index had not. They now move together. In the second, two followers' requests crossed before either knew that the shard was slow, so neither yielded. They now yield by the present slowness.

The last had found a leak. History calls an id absent only once the floor above it has been saved, but it refused a stranger at once for an id that exists. Now both wait.
The order of the story's two calls was suspected first. With it swapped, the id that exists was still the sooner in all 10 failures of 20 runs.

**What is left** was as frequent on ceb0ca6, or more so. No story's limit was changed.

- Four stories rarely cost time: a second election (streams 22 and 24), a payment that is answered `unavailable` while far paths take 1 s (38 and 39), a needless election (18 and 28), and a handover that has not come by the story's end (2).
- The stranger's two answers still came up to 450 ms apart, in either order. The test was wrong. In the failures that were traced, every replica refused both calls, but a follower began a sync between the two, so one call timed out and the other did not.
  The story is now told twice, with the same calls, and only the id that exists differs. Each call must get the same words, within 100 ms either way. It failed on 6 of 48 streams before, and on none of 64 now.

If a story fails after a change, count its failures over many streams before and after. Do not look for a stream on which it passes.

## A run of 77 minutes

CI had grown from 23 minutes to 77, of the 90 that it may take.

| Cause | Change | Before | After |
|---|---|---|---|
| Each planted bug ran 32 seeds at once, and waited for all of them after the first had caught it | Eight at once, and none is waited for | 741 s, beside the other steps | 209 s, alone |
| The rule of termination tried every choice of majorities, which is exponential in the shards | It starts from a lower bound, and so gives the same result | 97 s for seed 4000000000000004 | 4 s |
| The race detector made one seed 15 times slower. Pebble then records stacks behind one lock, so a process's seeds slow each other too | Under the detector the simulator runs its short tests, and `lab/overload` those that repeat a scene | Over 8 minutes, and 617 s | |

The last is a loss, if a small one: random seeds and the other scenes still run in CI, but no longer under the detector. Their goroutines take turns through channels, which orders every access, and `lab/overload` starts none.

## Twenty holders as one terminal

`TestLockLeavesNothingRunningUnderTheNextHolder` failed twice in three whole runs: about half of its holders never reached the server. Its twenty cases ran at once as terminal 1.1, which may have eight connections.
A ninth closes an older one, whose client dials again, and each handshake adds to the terminal's debt at the door. Once that debt outlasted the next arrival, none was ever welcomed: a profile showed eight greetings asleep on it.
We first took that for the limit at work, and gave each case its own terminals (c47be836). A second reader refused that, since twenty locks of one terminal are supported.
The test is as it was. The door now spares a connection that it is itself keeping waiting, out of the same 64 that may hold claims, so a terminal's bound is unchanged.

Later it failed once under the race detector: 24 of 28 holders lost their leases of 3 s before any fault was made. We first blamed the clients' slower redials, wrongly:
on two cores it failed 5 runs of 8, both with that day's program and with `1c8e9ab27`. Linux shares processors out by session (`sched_autogroup_enabled`). Each holder has one, while the
server shared the test's with all its shells, and paused for up to 0.5 s. Side by side on one core each, it passed both runs with a session of its own, and failed both without (23 and 16 cases).
On two cores it passed 8 of 8 with one, but the two runs without that went beside those passed too. The holders, faults, limits and checks are as they were.

## A story that lost its pause

`TestWaitersThatKeepAskingOutlastAPauseOfTheirShard` stopped catching `silent-in-a-pause`. It stalls a sync, and a leader now hears its waiters meanwhile. The story stays. The seeds still catch that bug, and so does `TestAnOutageIsNotAWaitersSilence`, which its patch now names.

## A stranger's last words

`TestAStrangerIsToldTheSameOfACommittedPaymentAsOfAnAbsentOne` failed once under the race detector. It compared the errors of two calls that repeat until their time is up, and one's ran out during an attempt, which the client reports as "no answer". It now compares the door's last refusal of each.

## Two hundred waiters on starved cores

`drill hot-account` twice left waiters unserved for two minutes, while five steps and 32 packages ran at once. Beside twelve busy loops for each core, a hand-off's p50 was 1,033 ms, and 1,082 ms at `62de3b6`, so 200 turns outlast the drill's patience.
The drill is as it was. The step `test` now has a round to itself, and runs a third as many packages at once.

## A storm that ended at the wrong second

`TestAGatewayThatIsOfferedThriceItsBestKeepsNineTenthsOfItAndRecovers` failed twice on a crowded machine, and passed 12 times of 12 alone. The crowd was a coincidence: it had found [a bug that went by the clock](bugs/lull-refuses-after-the-storm.md). The test is as it was.

## Rounds run over each other

To save time, the first round once ran beneath the others, at a lower priority. The machine then had no idle moment, and three tests failed.

| Test | Cause | Change |
|---|---|---|
| `TestEveryFlushIsCarriedOutThoughAnotherIsWriting` | Its receiver sent nothing, so the connection passed for dead after 2 to 3 s. With its senders slowed, it failed 3 times of 3 | The receiver sends heartbeats, as a server does. It then passed 3 of 3 |
| `TestABareMountPointIsNotTakenForThePlaceOfTheBackups` | Its share was removed while the servers still wrote there | The share is made first, and so removed last |
| `TestOperatorsCommandsWorkWhereServersHaveSeveralReplicasOrNone` | By reading: a lead goes back only to a server with processor time to spare | None |

## Thirty-two packages under the race detector

The step `race` ran a package for each core, and other work ran beside it. Servers were then paused for 2 s at a time, and `TestDemo` gave up on one. The test is as it was. The step now runs as many packages at once as `test` does.
The same run showed [a bug in audits](bugs/audit-misses-a-server-that-is-back.md).

## The run at bbe3ee2a

A whole run took 1,696 s, with a cold build cache, and 2 of its 200 jobs failed: a split between distant servers, and the lock test above. Both were mended, and each test passed again by itself.
Of `deep`, the models passed. The planted bugs were stopped after 20 minutes on 20 cores, with 106 of 176 caught, and the fuzzing and the detector's steps had not begun.
Two were missed, and are now caught: one no longer compiled, and one needed the test of splits to run version 3 too. `endless-handover` was caught only after 577 s.
Of fresh seeds, 137 ordinary ones and 203 that split passed. Two more batches wrote over each other's log: one passed, and the other's result is lost.

## A slower host

CI then refused a change for two tests. Its `go test ./...` took 1,175 s, where ours takes 549. One was the lock test, whose cause was [the cost of starting the program](starting-up.md).

The other was `TestDemo`. The log that came back had lost its middle, and with it the error. What was left shows that `status`, `pay` or `account statement` had failed.
We first guessed at plain starvation, but the test passed on one core beside 2, 4 and 6 busy loops. So those commands were repeated for 25 s after the story, with busy loops and with every process stopped for 0.5 to 1 s now and then.
`pay` and `account statement` never failed, in 27 rounds. `status` failed 2 times of 25 in one demo, and not in four others: a shard was electing, and it told the operator to start servers that were down, with all twelve up.
The demo's first shard changes its leader several times after the story, so a look can fall between two. That CI's failure was this is likely, and not shown.
`status` now looks again for up to 5 s, unless the shard plainly lacks servers. It then passed 46 times of 46 under the same stalls. The test is as it was.

A failed run now ends with each failed test's own errors, in under 2 KB. Go prints `t.Log` and `t.Error` alike, so they are told apart by the source line that the message names.

The lanes had no slack. Go runs a test for each core, so a wider lane only ran more at once. And in `go test ./...` each of three packages took all nine cores for its own, the simulator included.
Now each package has five cores, and under the detector runs two tests at once on them, where it ran three on three. The drills there have eight, for six. With the same durations, the plan takes 1,964 s for 1,457.

### A yardstick that allows for the host

[The gateway's best](quick-ci.md#a-yardstick-that-moves) was measured in one 3 s, and demanded in the next 20. Now the gateway times its own hashing in both, and its best is scaled by the ratio.
A step in which the process did other work is left out, so what the client wastes is not excused: one that was made to waste 1.5 ms on each invitation of a large batch kept 0.70, and failed. The work, the storm and the limit of 0.9 are as they were. The load afterwards is half of the scaled best.

These are all the runs of the case `processor`, on cores that other tests and simulations shared:

| Work of a vote | Passed | The failures |
|---|---|---|
| The test's | 8 of 12. Three of those kept 0.74 to 0.89 by the old yardstick, and 0.90 to 1.00 by the new | All four had a best of 135 a second or less, where 230 is usual. Payments timed out |
| Three times that, for a slower host | 9 of 16 | Likewise, but for one with a steady speed, which was not traced |

Traces of the leaders showed two causes. A gateway that slows to a third within the storm takes over 10 s for its three seconds' work. And so great a change can make a lull find no queue, after which the leader admits too much until its trial ends.
[Both are now mended](voters-that-are-behind.md#a-voter-whose-speed-swings), after the test had failed once more. It had faults of its own too, which busy loops on the gateway's core showed:

| Fault | Now |
|---|---|
| The speedometer hardly saw the gateway wait for a processor. It gave 0.96 to 0.99 where the speed had fallen to about 0.6 | The speed is the steps in a second of processor time, times the share of a processor that the gateway got while a vote was under way. Time that the client wastes counts as got |
| If the host grew faster after the best was measured, the storm was no overload, and the test failed because nothing was refused | The storm rises with the host's speed, and never falls below thrice the best |
| The load afterwards was half of the storm's average speed, which can be more than the gateway can do just then | It is half of the last half second's speed |

On a steady host the loads are as they were. So are all the limits.

### A cliff at the start of a starved cluster

Under the detector, six servers that share four shards start in 5 s on one core. Two such clusters on one core took 35 s, or had no leader after 50. Three never had one. Five tests of `cmd/tollgate` failed so, three at a time on two shared cores.
Their servers logged that connections timed out, so we first blamed handshakes that were given up after 3 s and begun again. With 15 s for those, three clusters still had no leader, and a profile showed no handshakes. That change is not merged.

The time goes on packets, 350 a second from each server. By reading, a shard costs more without a leader than with one: each replica asks every machine for its clock and every witness for its record ten times a second, and late packets are sent again through relays.
So a host that can just carry a cluster may be unable to elect one. This is not mended. Under the detector the cliff is at about half a core for such a cluster, and CI now gives each test two and a half.

### The sweep

Each package ran once on two cores, which other work shared. About every 20 s, all its processes were stopped for 0.5 to 1 s.

| Package | Result |
|---|---|
| `cmd/tollgate`, `internal/server`, `client` and `ops/salvage`, five tests at once | All passed: 171, 86, 154 and 84 |
| `cmd/tollgate` under the detector, three at once | 132 passed or skipped before the run was ended. Five met the cliff. One transcript's audit took over 5 s, and so printed its progress, which no transcript expected. Transcripts now pass over exactly those lines |
| `lab/released`, 26 smaller packages that use sockets or timers, and 25 drills | All passed |
| Nine of those packages, 3 or 10 times, with a stall about every second | All passed |
| The `heavy` tests of all six packages, and `TestTypeScriptClient` twice | All passed. `TestClientsBehindHAProxy` could not run, for want of HAProxy |
| Under the detector: `internal/server`, and the first 7 minutes of `ops/salvage` | All passed: 85, and 29 |

The drills under the detector, those that overload, and the other integration tests were not run.

## Fresh seeds

The step `sim` draws fresh seeds, so a rare failure of a seed fails CI. Batches ran beside other work, each on the newest code of its time.

| Seeds | Kind | Failed |
|---|---|---|
| 758 | Ordinary, with their twins | 2 |
| 503, and then 797 | That forget | 2, and then 4 |
| 472 | That split | 0 |
| 419 | Ordinary | 1 |
| 1,979 | That forget, after the fixes | 0 |
| 167 | Ordinary, at `ac6e8bf7` | 0 |
| 244 | Ordinary, at `6e0fabae` | 0 |

Three were faults of the system: [two](bugs/remembered-blank-witnesses-make-a-majority.md) [losses](bugs/vouch-covers-a-later-blank-witness.md), and [a hang](bugs/longer-side-ends-each-trial.md). In the other six the simulator was changed, and someone else read each change.

| Seeds | The simulator | The second reader's verdict |
|---|---|---|
| 1 | Took holders' order of arrival for their order of grant | A correction |
| 4 | Gave no vouch after a fork that cost two logs, though the shard named it | Less strict, so it was undone. [The shard now heals](bugs/fork-that-costs-two-logs-needs-a-vouch.md) |
| 1 | Counted a blank witness towards a majority while another was silent | Less strict. [The old check cannot be kept](bugs/majority-needs-its-witnesses.md#a-blank-witness-beside-a-silent-one), and the excuse has since been narrowed |

## The run at 29b148ee

A whole run on a fresh clone passed all 203 jobs, in 2,739 s. At two looks the host was withholding 38% and 47% of the processors' time. So the wider lanes bore a slow host, and the run is far over its aim of 20 minutes.
From 54 s to 576 s it ended no job, since the next in line needed more cores than were free. Its durations were not copied, because they are the host's.

At `6e0fabae`, `test`, `lint`, `results` and three drills passed again. Of `deep`, the models passed. The planted bugs were stopped after 16 minutes on part of the machine, with 65 of 180 caught and none missed. Fuzzing and the detector's steps had not begun.

## A second sweep

It began at `e468ec92`, on eight cores that were always full. Several jobs ran at once, so most had about half of their lane's cores.

| What ran | Result |
|---|---|
| The twelve newest tests of `cmd/tollgate`, three times, and once under the detector | All passed |
| 77 smaller packages, three times | All passed |
| Each package's tests of up to half a second, 2 to 300 times, with and without the detector. Those that draw their own seeds ran 38 times or more, and most over 200 | All 83,479 passed |
| `cmd/tollgate`, `ops/salvage`, `internal/server`, `client`, `lab/released` and `lab/attack` once, and `client` and `server/door` under the detector | One failed, for the runner's fault: it ignored SIGINT, so a shell could not trap it. `go test` and CI's lanes restore that signal |
| The 13 integration files and the browser's, twice, and the nine reproductions of fixed bugs | All passed |
| 29 drills, and 29 under the detector | `long-life` ran out of time under the detector. The rest passed |
| With a stop of 0.4 to 1 s about every 8 s: `cmd/tollgate` less its locks, `ops/salvage`, `internal/server`, `client`, `server/door`, the integration and browser files, and 17 smaller packages twice | `TestWithoutAMajorityEveryRequestIsAnswered` failed. The other 1,167 passed |
| After the changes to witnesses, forks and the bundle's layout: 14 packages that start servers, nine drills and the browser's file | All passed |
| Then `release`, `lint`, `generated`, `results`, `alerts`, `peers`, five reproductions and four integration files | `release` failed |
| At `1ac81e86`: `cmd/tollgate`, `client`, `deploy`, all of `internal/server`, and `benchmarks` | All passed |

**`release`** did not fail by chance. The unit had come to call `install`, which the test's small root lacked. That root now has one, as it has `kill`.

**`TestWithoutAMajorityEveryRequestIsAnswered`** got its answers after 2.02 s. The door answers after 1.5 to 1.7 s and the test allows 2, so a stop of half a second at that moment fails it. Its limit is as it was.

**`long-life`** had about two cores, where it uses five. Its load does not slow down, and with a window of 2 s a late payment is looked up in history, which costs more still.
Its 240 old questions took 326 s, for the usual 6. No violation had been found when it was ended after 15 minutes, while it checked its history. CI allows 30.

`hostile`, `storm`, `pile-up`, `grow`, the known issues and the `heavy` files were not run, nor the larger packages under the detector. A known issue that passes does not fail CI.

### Dates and the network

`lab/released` opens folders of a fixed date. It passed with the clock 40 days ahead, which is past the end of its holds. An overlay on `time.Now` moved the clock of both the tests and the servers.
No other test was run so, and no clock was put back. By searching, the other tests with fixed dates start no server, and no test of real servers spends up to a daily limit.
All but the steps of `.ci/run` ran with only a loopback. The steps with a network use it for Go's, npm's, Debian's and conda-forge's packages. Four reproductions build earlier releases, so they need the repository's history.

## The run at 1a5e799a

CI had refused `e468ec92` for two of its 203 jobs, in 2,484 s: a move's test, whose [witness was still blank](bugs/blank-witness-passes-for-moved.md), and the gateway's storm. Both were faults of the system, and are mended.
A whole run on a fresh clone then passed all 204 jobs at the first try, in 2,180 s. That is 0.62 of 71c58930's 59 minutes, where the aim was half.

**Two cores.** `go test ./...` took 7,345 core-seconds in that run, which is about an hour on two. The packages from the simulator on passed on two cores, in 31 minutes. Those before it were not run so.
The simulator took 1,575 s of the 1,800 that the README's command gave a package, so that command now gives an hour. CI still gives half.

**`deep` did not pass.** Its models, fuzzing and both steps under the detector did, in 796 s. Of 181 planted bugs, 176 were caught, and one more once its patch was made to compile again.

| Planted bug | Result |
|---|---|
| `beaten-fork-kept`, `silent-in-a-pause` | Their tests caught them. No seed had when the searches were stopped, after over 30 and 20 minutes of processor time |
| `endless-handover`, `look-up-ignores-the-owner` | They name no test, and no seed had caught them when their searches were stopped, after 35 minutes of processor time. Nor had a second search from seed 200, after 10 minutes on seven cores |

Those searches may take 2,000 seeds, so none ran to its end. [Seeds now catch each](bugs/seeds-miss-four-planted-bugs.md).

**Fresh seeds.** None of 2,412 failed, where 10,000 were the aim: 1,034 at `1a5e799a`, 626 at `24a52a7d`, 594 at `f80f53ad` and 158 at `eafbfd24`. An ordinary seed and its twin take about 14 core-seconds, and one that forgets 6.
Run at idle priority beside other work, the long checks got almost no time for an hour. They need the machine to themselves.

## The refusal of 3733f8fe, and a search for the next

CI refused that tree for one job of 204, `TestTheStreamsRecipe`. It was a fault of the system, and no gap in the stream: [`changes` refused a new cluster's place](bugs/changes-refuses-a-new-clusters-place.md). [The lanes now share the disk more thinly](sharing-the-disk.md).

Tests then ran five times each on cores that were withheld for 40% of the time, in bursts. The command's ran seven to fifteen at once on five cores, and the others on three or four. Other work shared the disk, and for some minutes a sync took 150 to 300 ms.

| Tests | Passed | The failures |
|---|---|---|
| The integration tests of `cmd/tollgate`; `TestTutorial`, `TestRecipes`, `TestDemo` | 5 of 5 each | |
| The 29 other new tests of `cmd/tollgate` | 144 of 145 | The system: [`move` took a late answer for an outage](bugs/move-takes-a-late-answer-for-an-outage.md). Its fix brought [another bug](bugs/move-before-an-election-moves-nothing.md). Then 6 of 6 |
| Its 24 changed tests | 120 of 120 | |
| `TestCommands` | 4 of 5 | The system: `hand-over` refused when the lead had moved by itself. Then 5 of 5 |
| `TestTypeScriptClient` | 8 of 10 | The tests. One had to answer 600 calls within 4 s of real time, and in one a grant came before the abort. Then 5 of 5 |
| The example banks | 4 of 5 | **Not traced.** In the largest crowd the Java gateway's first call timed out |
| `ops/job`, `ops/changes`, `ops/cli`, `ops/console` | 5 of 5 each | |
| Under the detector: `TestLockLeavesNothing…`; `TestDemo` by itself | 5 of 5 each | `TestDemo` failed its one run in the crowd. **Not traced** |
| `TestAGatewayThatIsOfferedThrice…`, at `3733f8fe` | 4 of 5 | **Not traced.** 118 payments failed after the storm. [A voter's pause](bugs/paused-voter-commits-nothing-in-a-storm.md) has since been mended |
| Its case `processor`, with a traced leader | 24 of 30 | All six were in the slow syncs |
| `TestAFloodOfHealthWatchesFailsNoHonestPayment` | 6 of 12 | **Not traced.** Two were in the slow syncs. In four, 1 to 43 honest payments failed on saturated cores. Once the drill could say why, it passed 4 of 4, on a disk in memory |
| Drills `dead-waiters`, `hot-account`, `repair`, `grow`, `melee` and `pools` | 5 of 5 each | |
| The new and changed tests of `client` and `internal/server`; the new ones of `ops/salvage`, `lab/released` and `server/door`; six smaller packages | 5 of 5 each | |

**Not shaken:** the changed tests of `ops/salvage`, the older ones of `cmd/tollgate` and `lab/released`, the other drills, `lab/attack`, `lab/bench`, and nearly all tests under the detector.

**By reading,** these take a step for granted, and were not seen to fail. `testdata/operating.txt` looks once at who leads. `TestTheAnswersInTheLogsBindARestoreToAnEarlierTime` needs two payments within 2 s. `TestAShardThatKnowsOfALossIsKeptAndClaimsNoTime` sleeps for its loss to be logged. `TestAClientThatClosesLeavesOnlyLeasesThatDoNotRenew` looks once after a wait of 1 s.

Tests were replaced in `drill grow`, the Node client and the stream, and the transcripts' helpers changed. A model that wrote none of those read each, and found none less strict in CI.

### The tests of 71c58930

A model that wrote none of them compared the two trees' tests. Of 2,047 names nine have gone, and no drill, script, planted bug, model or transcript.

| Gone | Now | Verdict |
|---|---|---|
| One of shared packets | `TestReplicasThatAreAtWorkTogetherShareEvenRaftsPackets` | As strict |
| Two of "Nothing is lost" | `TestEverySetOfDisksHasAllThatPrecedesItsReportedTime`, `TestWhatAMoveLeftBehindIsUsedIfNothingElseIs` | As strict, since that is never said |
| Three of old copies | `TestAnOldCopyHasAllThatPrecedesTheReportedTime` | Stricter for two. The third played an older copy, and its check now holds by construction |
| One of fallbacks | None | Its code went with the claim that it served |
| Two expected failures | `TestAnOldCopyOfTheFolderGivesNoGenerationTwiceThoughThePlaceIsLost`, `TestAGrownClusterGoesBackToItsRestoredPointAsANewOne` | The same promises |

Two kept their names and demand something else: the gateway's storm, whose yardstick follows the host, and the lease of a second between distant sites, which must be kept but may be renewed more slowly.

### Two cores, and only Go

We had put the README's command's time-out down to slow tests. But on a machine with no other programs, sixteen tests of the command each waited minutes for a `jq` that was not there, and the tutorial needed `curl`. They are now skipped there, and CI skips none.
In that run `hot-account` also crawled, as [it has before](#two-hundred-waiters-on-starved-cores), while the disk's syncs were slow.
A second run, on a disk in memory, took 47 minutes, and `hot-account` passed. Two tests of the command failed because they were skipped with work under way, and now ask for their program first. `lab/released` failed for a limit on `keep_for`, which was taken back.
Every other package passed. **The whole command has not passed in one run.**

### The run at d3fc811b

On a fresh clone and 26 cores, every job that can fail passed at the first try, in 3,121 s. The expected failures that follow were stopped. Seeds and other work ran beside it on the same processors, and at one look the host was withholding 21% of their time.
`test` took 1,004 s, and no job's mean sync was over 5 ms once the builds had ended.

## The run at f1c68fb3

`CI=true bash .ci/run` on a fresh clone, on 32 idle cores with Go's build cache
warm, passed all 253 jobs at the first try in 2,278 s. The jobs that can fail
had ended by about 2,078 s, and `test` took 672 s.

Of 66 expected failures, 63 failed. Three passed this time:
burst-makes-answers-late, fenced-batch-loses-its-own-lease and
slow-door-reconnect-storm.

Of 1,051 fresh seeds at that commit, none failed: 234 ordinary, 623 that forget
and 194 that split. Of 1,967 at b691ce73, one failed, which is the known issue
snapshot-outlasts-a-deadline.

## The refusal of 0403a984

CI refused that tree for one job of 253. It was a fault of the system: [a server crashed as a replica moved](bugs/move-crashes-the-count-of-holders.md). [A build with random pauses](rare-interleavings.md) then found a data race.

### Tests that had never been shaken

They ran on eight cores, about four at once under the detector and six without it. Most ran once, and those of moves, repair and growth up to three times. The median run's mean sync was about 2 ms.

| Withheld | Tests | Passed | The failures |
|---|---|---|---|
| 25% | Under the detector: the newest of `cmd/tollgate` and `ops/salvage`, and `ops/provision` | 58 of 58 | |
| 40% | Under the detector: the rest of `cmd/tollgate`, but for `TestCommands` | 134 of 135 | The test: [it inherited an ignored SIGINT](bugs/tests-that-depend-on-their-start.md) |
| 40% | Under the detector: the rest of `ops/salvage`; `internal/server`, `client` and 29 other packages | 221 of 221 | |
| 40% | Under the detector: `lab/released` | 9 of 10 | No verdict: our own limit of 7 minutes stopped `TestFoldersAreUpgraded` |
| 40% | 36 new tests, 13 drills, and the ten scripts of fixed bugs | 64 of 64 | |
| 40% twice over, by mistake | Tests of `cmd/tollgate` | 30 of 30 | |
| 40%, and single servers stopped | Most other new and changed tests, with and without the detector, and six drills under it | 202 of 202 | |

**Not shaken:** the other drills under the detector, `storm`, `hostile`, and the tests of integration and the browser.

### The failures that had not been traced

40% was withheld, unless a row says otherwise.

| Test | Passed | Cause |
|---|---|---|
| The flood of health watches | 3 of 3. Its drill, with 55% withheld, 5 of 7 | The system: [one mark shut a gateway's window](bugs/one-mark-shuts-a-light-gateways-window.md). Then 5 of 5, and its drill 3 of 4: that failure came in syncs of 87 to 228 ms |
| The gateway's storm, case `processor` | 26 of 26 | **The 118 late refusals are still not traced.** A model had none in 1,500 seeds |
| Its case `database` | 4 of 4. With 25% withheld only from the storm's start, 0 of 1 | It compares the rates of two moments. **That is not mended:** by its yardstick, two of five later runs kept just under the 0.9 |
| `TestDemo` under the detector; the example banks | 5 of 5 each | Not reproduced in a lane of their own. By their logs, the earlier failures were starvation |
| The look at the leader in `operating.txt` | 120 of 120 | |
| `TestWithoutAMajorityEveryRequestIsAnswered` | 11 of 11 | |
| `TestASuspendedShardKeepsItsDeadlines` | 4 of 5 | Four copies on two cores each built the whole program, and one ran out of its 10 minutes |
| The 29 other heavy files | 5 of 5 each | |

Three tests that took a step for granted were changed, and passed 5 of 5: that of a closing client, and two of `ops/salvage`. So were [three bubbles](bugs/bubbles-with-several-processors.md).
A model that wrote none of those read every changed test. It found two changes less strict, and both were undone.

| Change | Why it is less strict |
|---|---|
| Eight cores for the flood, in place of four | It hides faults that need a shortage of processors, such as the one that it had just found |
| Scaling the `database` yardstick by how long the gateway's sleeps took | A client that spins lengthens those too: one that kept 0.70 to 0.89 passed with 0.99. The sleeps would have to be timed in a process of their own |

**By reading,** these take a step for granted, and were not seen to fail. `TestOperatorsCommandsWorkWhereServersHaveSeveralReplicasOrNone` counts leaders in one look. java-bank-hangs-on-half-an-answer sleeps for its proxy. `TestASecondRestoreLetsNoPaymentCommitThatTheFirstLostForGood` pays only once.

### Two cores again

At `e5328fff`, on a fresh clone with only Go and a disk in memory, the README's test command took 38 minutes. One test failed: [that of a failed sync](bugs/test-of-rows-injects-no-fault.md). Every other passed. **So the whole command has still not passed in one run.**

That failure came once in about 80 runs of a test with no real process. So the quick tests of 68 packages, all but those of the simulator and the pure state machines, then ran 20 to 600 times each, with two and with five processors. All of those 112,732 runs passed. Tests that are newer than `d3fc811b` were not among them.

### The run at 47e8937e

On a fresh clone and 26 cores, all 187 jobs that can fail passed at the first try, in 2,489 s. The expected failures that follow were stopped. The two changes that were then undone were still in it.
Two changed tests of `lock`, one of `lab/attack`, and the newest ones of the client, the door and provisioning, passed 5 of 5 with 40% withheld.

### The run at a59b0389

`CI=true bash .ci/run` on a fresh clone, on 32 idle cores with a cold build cache, passed all 244 jobs at the first try, in 2,302 s.
Of 57 expected failures, six passed: snapshot-outlasts-a-deadline, burst-makes-answers-late, fenced-batch-loses-its-own-lease, plain-calls-lose-their-wait-for-credit, slow-disks-shut-a-readers-window and slow-door-reconnect-storm.

Of 3,018 fresh seeds at that commit, two failed: 626 were ordinary, 2,030 forget and 362 split. One was [a fault of the simulator's check](bugs/simulator-overlooks-recorded-rows.md), and one is [an open bug](bugs/resumed-leader-outlasts-a-deadline.md).
