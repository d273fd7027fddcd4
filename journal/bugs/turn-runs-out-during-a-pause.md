# A live waiter's turn ran out while its shard was paused

**Kind:** broken promise (Fairness). **State:** partly fixed. **Found by:** a tester of the core.

**How it showed.** A waiter's turn came, and all three servers were stopped for 12 s before it had accepted its lease of 10 s. It was told `not_waiting` in 4 runs of 4.

**Cause.** Lease time runs on through a pause. The first entry after it ended the lease, before the waiter's call was carried out. Leases were [prolonged](turn-runs-out-during-a-cut.md) only for doors that could not be heard.

**Fix.** The first entry after a gap of 1.5 s prolongs the leases that are waiting to be accepted, within the same bound of 36 s. Nobody has been told of those, and they have kept their slots.

**What is left.** A lease that was accepted just before the pause runs out in it, and so does one of 6 s or less, which needs no accepting. The leader does not know of one whose grant was still in flight.
The first case now passes in 3 runs of 3. But with 24 workers at 8 locks, three such pauses still cost 5 turns in one run, against 8 before.

**Test.** `TestATurnDoesNotRunOutWhileItsShardIsPaused` in `internal/node/leader`. `TestATurnOutlastsAPauseThatBeginsAsItIsAccepted` is expected to fail.

**Tried and dropped.** On paper: naming every waiter in that entry, for the grants in flight. On disks that take 1.5 s to sync, every entry would then carry them all.
Prolonging an accepted lease would let a holder that has died keep its lock beyond its time.

**Cost.** A dead waiter whose turn came just before a pause costs a grace period after it. If pauses keep coming, it can cost the whole bound: with repeated pauses of 2 s a tester measured 32 s, against 11 s before. The rules changed, and no format did.
