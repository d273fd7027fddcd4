# A suspended shard added the suspension to every deadline

**Kind:** broken promise. **State:** partly fixed; the rest is [one-clock-behind-moves-deadlines](one-clock-behind-moves-deadlines.md). **Found by:** testers, in the first search for bugs.

**How it showed.** All three replicas were suspended for 20 s, and woke with the same leader. An authorisation was captured 13 s after its deadline.

**Cause.** The monotonic clock stood still, and wall time counted only across an election.

**Fix.** The leader compares `CLOCK_BOOTTIME` with its monotonic clock, and logs the difference. It counts for deadlines and the id clock, but not for leases, which may run slow. A pause that a hypervisor hides from both clocks cannot be told from a step of the wall clocks, and nor can any on a system other than Linux.

**Test.** `TestASuspensionCountsTowardsDeadlines`, and `TestASuspendedShardKeepsItsDeadlines` on real processes.

**Cost.** A system call for each entry and each Raft message, and a number in each entry.
