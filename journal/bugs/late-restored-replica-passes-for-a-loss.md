# A replica that was restored nine minutes late made its shard believe in an accepted loss

**Kind:** wrong answer (P21, P47, P72). **State:** fixed. **Found by:** a tester of the fix for accepted-loss-forks-feed-and-export.

**How it showed.** One replica was restored 535 s after the others, and joined them. The shard began a life, refused a good cursor as `lost`, and no longer stopped serving when a link showed its disks to be old.

**Cause.** A restore gives a replica a term from the clock, in milliseconds. The late one kept it, so the shard's term leapt, and a leap is how an accepted loss is told.

**Fix.** A disk that is as a restore left it has promised nothing in its term. If another's log has entries, it takes the others' term in place of its own, whether it rejoins or is vouched for, and no replica that rejoins beside it takes its term. The terms still leap if all were restored, or a loss is accepted.

**Test.** `TestAReplicaThatIsRestoredLateTakesTheOthersLifeAndTerm` and `TestNoLifeBeginsUntilAllItsReplicasHaveMet`.

**Tried and dropped.** On paper: a flag for an accepted loss. It would have to reach whichever replica leads next, and every other shard, as the term already does.

**Cost.** None known. No format changes.
