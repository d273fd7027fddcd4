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
