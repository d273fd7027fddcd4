# Tests of the clients, the commands and the lab that could fail by chance

**Kind:** faulty tests. **State:** fixed. **Found by:** a tester of the tests.

**How it showed.** The tests were run again and again on five crowded cores, with and without the race detector. For part of the time, random threads of the servers were given the lowest priority for 350 ms at a time. The first five rows below failed in that way. The others were found by reading.

**Cause** and **Fix.**

| Test | What it depended on | What it does now |
|---|---|---|
| `TestLockKillsAJobThatKeepsChangingItsProcess` | It waited for ever for a job that never began. See [slow-supervisor-drops-the-job](slow-supervisor-drops-the-job.md) | It notices that the lock has ended, and fails with what it said. The one exception is exit 5 with the words that the lease ran out: if the job has not begun, it then tries again, five times in all. The lease is still 2 s |
| Those in `client` that use `forgetful.answers` | No election. A call that is sent twice is rightly refused with an unknown fate | It wants the same code. The fate may be unknown only if, during that call, the client lost an attempt or a replica's term changed |
| `TestHostileBytesChangeNothingAndCrashNothing` | The door never standing still for 600 ms, after which it sends its terminals elsewhere | If the door says leave, it sends the last two requests on a new stream, at most twice in the test. Any other end of a stream fails it |
| `TestDemo` | The demo waited for every replica to be ready while its crowd still overloaded them | The demo stops the crowd first. So it no longer checks that replicas are ready under load |
| Those in `client` that use `withFake` | The race detector not crashing. It did once, with `ThreadSanitizer: CHECK failed`, as in golang/go#78156. From the runtime's source, the likely cause is two of a bubble's timers firing on two threads | They run on one processor. [A later test](tests-that-race-in-the-drills.md) shows that this cures it |
| `TestFrozenWorkerIsFencedByTheDatabase` | The worker checking its lease within a sleep of 200 ms | It waits until the worker has read half a line |
| `TestACollectorMergesPartsFromElsewhere` | Nobody taking a port between its closing and its use | It borrows a reserved one |
| `TestMembersInTurnCannotTakeAWholeRoom`, `TestRevokedHoardersLeaveRoomForAuthorisations` | An answer within 500 ms or 1 s, since silence counted as a refusal | A call is made again, under the same id, only if the client itself says that its time ran out with no answer or outcome. Any refusal of a server's still fails the test |
| The console's tests in a browser | Chromium starting within 20 s | It may take two minutes |

**Test.** Those above.

**Tried and dropped.** At first `answers` excused only the client's own repeats. It failed again, since a door also sends a call again to a new leader. The first repairs of the lock's test, `answers`, the hostile requests and the rooms forgave more than their causes. A reviewer found that, and they were narrowed.

**Cost.** The demo's check of readiness under load. Tests with leases of 2 or 3 s, `TestWithoutAMajorityEveryRequestIsAnswered`, and scripts and Node tests that expect a plain refusal from three replicas still depend on no long stall or election at that moment. None of them was seen to fail. The drill `old-disk` did fail once under the race detector, with about a quarter of the cores that CI gives it: its replicas stood still for seconds at a time.

**The storm drill's first search could run away.** Under the race detector, beside other heavy work, it was still in its steep rise after ten minutes, and one load process had 12 GB.
The rise stayed at its top rate until it was stopped, and a load makes every payment that fell due. It now falls back after its top, at which the search had always given up. That was not enough: [the cause was found later](tests-that-race-in-the-drills.md).

**The late-calls drill once waited in vain for a call at its trap.** The client must have moved to another server first, as it should if a starved door tells it to leave. Telling it so on purpose gave the same wait.
It can now reach no other server until the trap has caught its call, and that run then passed.

**The race detector once stopped the long-life drill,** which read its sample of payments without the lock. It had waited for the last by a channel's length, which orders nothing. It now takes the lock.
