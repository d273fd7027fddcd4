# Replicas stayed out of an election for a rival of the last one

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [slow-election-misses-the-deadline](slow-election-misses-the-deadline.md).

**How it showed.** The leader died while a follower's disk stalled for 25 s. The shard recovered, and then its new leader died. A sound majority committed nothing for 45 s, in nine runs of nine.

**Cause.** That fix has a replica yield to a rival for twice the majority's slowness. This included the whole stall, and did not end with the election.

**Fix.** A replica stops yielding when it hears a leader. It never yields for longer than its present timeout, which falls as the disks recover.

**Test.** `TestAnElectionThatWaitedForADiskDoesNotHoldUpTheNext`.

**Tried and dropped.** Nothing.

**Cost.** None.

**Since then,** [three rules](../elections.md) have replaced this fix. Its tests stay.
