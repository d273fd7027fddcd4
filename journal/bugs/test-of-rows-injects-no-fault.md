# A test of a failed sync now and then injected no fault

**Kind:** faulty test. **State:** fixed. **Found by:** a run of the README's test command on two cores.

**How it showed.** `TestRowsWhoseSyncFailedAreNeverBelieved` got no error where it wanted one. It failed 5 times of 400 with two processors, and never with one or four.

**Cause.** Its helper calls `Flush` until the rows are durable. If a flush ended between the helper's look and its call, the call began another. The test's own `Flush` then found one under way and did nothing, as it should, so no sync was there to fail. A trace showed such a flush in 29 runs of 1,500.

**Fix.** The helper also waits until no flush is under way. The test is as it was, and passed 3,000 runs of 3,000.

**Test.** `TestRowsWhoseSyncFailedAreNeverBelieved`.

**Cost.** None.
