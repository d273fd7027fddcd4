# Tests of the clients, the commands and the lab that could fail by chance

**Kind:** faulty tests. **State:** fixed. **Found by:** a tester of the tests.

**How it showed.** The tests were run again and again on five crowded cores, with and without the race detector. For part of the time, random threads of the servers were given the lowest priority for 350 ms at a time. The first five rows below failed in that way. The others were found by reading.

**Cause** and **Fix.**

| Test | What it depended on | What it does now |
|---|---|---|
| `TestLockKillsAJobThatKeepsChangingItsProcess` | It waited for ever for a job that never began. See [slow-supervisor-drops-the-job](slow-supervisor-drops-the-job.md) | It notices that the lock has ended, and starts it again if the job has not begun. The lease is still 2 s |
| Those in `client` that use `forgetful.answers` | No election. A call that is sent twice is rightly refused with an unknown fate | It wants the same code. The fate may be unknown only if the client lost an attempt during that call, or the term has changed |
| `TestHostileBytesChangeNothingAndCrashNothing` | The door never standing still for 600 ms, after which it sends its terminals elsewhere | If the stream ends, it sends the last two requests on a new one, which must not end |
| `TestDemo` | The demo waited for every replica to be ready while its crowd still overloaded them | The demo stops the crowd first |
| Those in `client` that use `withFake` | The race detector not crashing. It did once, with `ThreadSanitizer: CHECK failed`, as in golang/go#78156. From the runtime's source, the likely cause is two of a bubble's timers firing on two threads | They run on one processor. The crash was too rare to show that this cures it |
| `TestFrozenWorkerIsFencedByTheDatabase` | The worker checking its lease within a sleep of 200 ms | It waits until the worker has read half a line |
| `TestACollectorMergesPartsFromElsewhere` | Nobody taking a port between its closing and its use | It borrows a reserved one |
| `TestMembersInTurnCannotTakeAWholeRoom`, `TestRevokedHoardersLeaveRoomForAuthorisations` | An answer within 500 ms or 1 s, since silence counted as a refusal | A call that had no answer is made again. A refusal still fails the test |
| The console's tests in a browser | Chromium starting within 20 s | It may take two minutes |

**Test.** Those above.

**Tried and dropped.** At first `answers` excused only the client's own repeats. It failed again, since a door also sends a call again to a new leader.

**Cost.** None. Tests with leases of 2 or 3 s, `TestWithoutAMajorityEveryRequestIsAnswered`, and scripts and Node tests that expect a plain refusal from three replicas still depend on no long stall or election at that moment. None of them was seen to fail. The drill `old-disk` did fail once under the race detector, with about a quarter of the cores that CI gives it: its replicas stood still for seconds at a time.
