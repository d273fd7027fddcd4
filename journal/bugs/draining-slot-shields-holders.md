# A pool's waiter waited out another shard's outage while holders renewed

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L36. A pool's oldest lease was draining, for a payment whose shard was out of reach. The other holder renewed beyond the maximum hold, and the waiter waited.

**Cause.** Only as many leases must give way as the waiters need, oldest first, and the draining one was counted as such.

**Fix.** Draining leases are not counted on. If one ends in time after all, the holder's next renewal is granted in full.

**Test.** The story `internal/shard/testdata/draining-in-pools`.

**Cost.** A rule of version 1 changed. While a slot drains, one more holder may have to give way.
