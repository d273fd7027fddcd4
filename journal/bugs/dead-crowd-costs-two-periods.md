# After an election, a crowd of dead waiters cost two grace periods

**Kind:** broken promise (minor). **State:** fixed. **Found by:** a tester of the fix for [dead-waiter-costs-a-lease](dead-waiter-costs-a-lease.md).

**How it showed.** Ten dead waiters stood before a live one, and the lock was released. The live one waited 6.4 s, but 13.5 s if the leader was restarted then, and 14.7 s if the servers were paused for 1.7 s.

**Cause.** After an election or a pause everyone is timed from the same moment, so one entry drops them all, in the order of their tickets.
Dropping the one that had been granted the lease passed it to another that was later in the same list. That one's lease was then firm for 6 s.

**Fix.** The leader lists those that are still queued first. The live waiter then waited 7.0 s and 8.9 s.

**Test.** `TestADeadCrowdCostsOneGracePeriodAfterAnElection` in `internal/node/leader`.

**Tried and dropped.** Nothing.

**Cost.** None. No rule or format changed.
