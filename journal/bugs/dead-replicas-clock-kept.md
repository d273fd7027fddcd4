# A dead replica's clock counted for ever

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L12. A follower died with its clock an hour ahead. When a second clock went ahead, long afterwards, entries were stamped an hour ahead.

**Cause.** The leader counted on from the last reading, however old.

**Fix.** A reading counts only in its term, and for 2 s.

**Test.** `TestADeadReplicasClockIsForgotten`.

**Cost.** None.
