# Drills and bubbles that could fail by chance

**Kind:** faulty tests. **State:** fixed. **Found by:** a tester of the tests.

**How it showed.** The drills were run with and without the race detector on four cores, beside other tests and at times sixteen busy loops.

**Cause** and **Fix.**

| Test | What it depended on | What it does now |
|---|---|---|
| The drill `storm` | A commit soon after the cluster fell behind in the steep rise. The load was stopped only after one, and rose meanwhile. With busy loops the stop came 8 and 16 s late, and neither run had finished its first load after 110 s. So [ending the rise at its top](tests-that-race-at-the-clients.md) was not enough | It stops the rise a second after the cluster has fallen behind, and then waits for the commit. With the same busy loops, and without that second, the first load finished |
| The drill `long-life`, and any that reads a final state | 500 statuses being read in about a minute, by each of 24 streams at once. Under the detector the archive is slower than that. The reader gave up with "no answer", though its last questions had all been answered | In an untimed run, it gives up when a batch has made no progress for that long. A timed drill keeps the old bound on the whole batch, which a second reader put back. A payment has no longer than before to be decided |
| Every test in a bubble of `testing/synctest` | Two of its timers not firing on two threads at once, which crashes the race detector. Only `withFake` was guarded | All use `bubbletest.Run`, which has one processor |
| `TestStopAnswersWhatItTook` | The answer being written within the 250 ms for which a stopping door lingers. It was not seen to fail | The time is a field of the door, and this test ends it itself. `TestStopHangsUpByItselfButOnlyOnceAllIsAnswered` checks the real time, and that it does not begin early |

**Test.** `TestTheReaderDoesNotGiveUpOnAClusterThatKeepsAnswering` fails without the reader's change, and if a timed run has no bound.
`TestManyTimersMayFireAtOnce` crashed the detector in 28 of 30 runs on four processors, and in none of 30 on one.

**Tried and dropped.** Letting `TestHostileBytesChangeNothingAndCrashNothing` be sent away any number of times, if not thrice by one request.
That would also forgive hostile requests that stall the door only now and then.
Stopping the storm's rise at once. It found a best rate of 14,006, 10,827 and 13,982 a second, against 23,738, 12,351 and 14,330 before, so the storm may have been lighter.
Letting `impatient` wait for as long as any of a terminal's backlog is paid. In its one run, which was very starved, it failed all the same.

**Cost.** The storm no longer asks for a commit while its first search is still rising. It does under each later load.
A cluster that is slow but keeps answering may now take longer to be read in an untimed run: starved, `long-life` passed in 435 s.

**Still so.** Under the race detector, `impatient` needs its four cores. With them, its backlog was paid in 10 and 18 s, of the 120 that it may take.
In three runs that shared them with another drill, it was not paid in time. So [CI now gives it eight](storm-waits-under-overload.md).
