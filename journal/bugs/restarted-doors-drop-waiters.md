# Restarting the doors dropped waiters that were connecting again

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** a tester of the leases, as a lead.

**How it showed.** 5,000 clients waited for one lock, at two doors. Both doors were killed and started at once, on four busy cores. 4,395 were told `not_waiting`.

**Cause.** A door that restarted too quickly to be missed gave its waiters no new period. And one period is too short for thousands of handshakes.

**Fix.** A restart gives them a new period. And the return of any waiter whose door has been away gives everyone one, up to the 18 s that bound every silence. The same run then dropped none.

**Test.** `TestAWaiterHasAWholePeriodFromItsDoorsQuickRestart` and `TestWaitersAreSparedWhileOthersFromTheirDoorKeepComingBack`.

**Cost.** After a door's restart, a dead waiter may stay for 18 s, and not 6. One that needs longer than that to come back is [taken for dead](dead-waiter-keeps-a-lock-for-an-outage.md).

**Tried and dropped.** Sparing only those that had yet to come back. 838 were still dropped: they had been heard once, and then waited behind the others' handshakes.
