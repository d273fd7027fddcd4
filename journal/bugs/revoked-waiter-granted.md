# A revoked waiter was granted a new lease

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A terminal queued for an account and was revoked. When the holder released, it was granted a minute's lease, which it could not give back.

**Cause.** Whether a waiter may still hold the lease was asked of sharing and of confinements, but not of revocations.

**Fix.** `lease.Table.permit` refuses a revoked terminal, so it is passed over. Its calls are refused, so it is dropped as silent if its turn does not come first.

**Test.** The end of the story `internal/shard/testdata/revoked`.

**Tried and dropped.** Taking it out of its queues at the revocation. That needs a look at every claim on the shard, or another index, and gains at most 6 s.

**Cost.** A rule of version 1 changed.
