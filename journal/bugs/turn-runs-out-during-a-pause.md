# A live waiter's turn ran out while its shard was paused

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** a tester of the core.

**How it showed.** A waiter's turn came, and all three servers were stopped for 12 s before it had accepted its lease of 10 s. It was told `not_waiting` in 4 runs of 4.

**Cause.** Lease time runs on through a pause. The first entry after it ended the lease, before the waiter's call was carried out. Leases were [prolonged](turn-runs-out-during-a-cut.md) only for doors that could not be heard.

**A first fix** had the entry after a gap prolong the leases that were waiting to be accepted. That missed a lease that was accepted just before the pause, one of 6 s or less, and one whose grant was in flight.
With 24 workers at 8 locks, three pauses still cost 5 turns, against 8 before.

**Fix.** The lease table's clock [stops in a pause](../turns.md).

**Tests.** `TestATurnDoesNotRunOutWhileItsShardIsPaused`, `TestATurnOutlastsAPauseThatBeginsAsItIsAccepted` and `TestATurnOutlastsAPauseThatBeginsAsItIsGranted` in `internal/node/leader`.

**Cost.** A holder that dies keeps its lock for the length of a pause beyond its time, as it already did for an election.
