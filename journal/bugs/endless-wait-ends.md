# A wait "for ever" ended after 49.7 days

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A standby that kept asking for a lock with no maximum hold was told `not_waiting` on day 50.

**Cause.** With no deadline the clients send a wait limit of 2^32-1 ms, and the shard took it literally.

**Fix.** That number means no limit, as it does for the maximum hold. The waiter keeps a timer, a century away, since restores and the invariants find waiters through their timers.

**Test.** `TestAWaitWithNoLimitOutlastsALongLivedLeader` in `internal/shard`.

**Cost.** A rule of version 1 changed. The clients did not.
