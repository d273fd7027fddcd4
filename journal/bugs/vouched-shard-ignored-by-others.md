# After an accepted loss, other shards ignored the new leader

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A replica missed three elections, and then the other two lost their disks. Once it was vouched for, its shard had a leader, but payments from other shards timed out until their servers were restarted.

**Cause.** The shard went on from the survivor's term. Other servers remembered a higher one, and follow no leader of a lower.

**Fix.** Accepting a loss raises the term by 2^20, or to the wall clock's seconds if that is more. The second covers a survivor that missed an earlier leap. No term is used twice.

**Test.** TestOtherShardsFollowAShardThatAcceptedALoss (removed with `--accept-loss`).

**Tried and dropped.** Asking the other shards for the term, on paper only: one that is out of reach may know a higher.

**Cost.** Such a shard's terms have thirteen digits, and take six bytes in each entry.
