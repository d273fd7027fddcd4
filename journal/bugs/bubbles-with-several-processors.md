# Three tests ran bubbles on several processors

**Kind:** faulty tests. **State:** fixed. **Found by:** a tester of the tests, by reading.

**How it showed.** It has not. The race detector [can crash](tests-that-race-in-the-drills.md) when two timers of a bubble fire on two threads, and that once failed a test of `client`.
One of these three passed 2,000 runs of 2,000 under the detector, so the risk was small.

**Cause.** Nothing enforced the rule that a bubble has one processor. `TestAReplicaThatCannotCloseEndsItsServerOnceNoOtherRuns` and `TestStatusWaitsForAnElectionAndForNothingElse` called `synctest.Test` themselves.
`TestEveryDiskReachesTheTimeAtWhichAnotherShardsReplicaStopped` ran six bubbles in parallel. Each puts back the number of processors that it found, so when the one that began first had ended, the others had them all.

**Fix.** The first two use `bubbletest.Run`, and the third runs its seeds in turn. `bubbletest.Run` panics in a parallel test.

**Test.** `TestEveryBubbleHasOneProcessor` named the first two, and the third panicked.

**Cost.** The third test no longer overlaps its waits for the disk.
