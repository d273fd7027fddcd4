# After a restore, a payment could be settled twice

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** The period marked `restored` was settled while a shard that had been down, or quiet, still took lost ids. One then committed in the next period.

**Cause.** Only the shard that was asked to close the period looked at its floor.

**Fix.** A restored shard sends `GapPassed` down every link when its floor leaves the gap. No shard begins to close a period until it has that from all. The message names its cluster's first generation, so one that was on its way in a backup does not count.

**Test.** `TestNoPeriodClosesUntilEveryShardHasLeftTheGap`.

**Cost.** A new message between shards. The first period after a restore closes only when every shard has been up for a window since `close-gap`.
