# After a restore, a stored cursor skipped new payments

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A shop went on from a cursor that it had stored after the backup. It missed 10 of the restored cluster's 15 payments, with no error.

**Cause.** A cursor was bare posting numbers, which a restored shard gives again.

**Fix.** Each shard's place in a cursor carries the life that gave it out. A shard knows its ancestors, and how many postings it inherited from each. It refuses as `lost` a cursor from any other life, or from beyond what it inherited. A door lets no such cursor wait, and passes the refusal on whatever other shards give.

**Test.** `TestACursorHoldsAcrossARestoreOnlyWithinTheBackup`, `TestAFollowerOfTheFeedIsToldOfARestoreAndCanGoOn` and `TestAFeedsCursorFromBeforeARestoreSkipsNothing`.

**Cost.** A restored cluster's cursors are longer. Postings' numbers are still given again, so a reader that is told `lost` must discard what it read since the backup.
