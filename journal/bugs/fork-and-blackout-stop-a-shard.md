# A fork, and then a blackout, stop a shard

**Kind:** hang. **State:** open. **Found by:** the simulator, with seed 500236062000157 at `b4823e64`.

**How it showed.** A leader was resumed from a snapshot of its memory, and reached only the follower that had missed its last entries. It gave that one other entries in their place.
Before it met the third replica, every server lost power. They all came back, and the shard elected nobody. Nothing was lost, and its calls were refused.

**Cause.** The third replica has the longest log, so the other two take its end as their recovery point, and do not campaign.
It cannot count their votes, since their logs fork from its own, and most witnesses' floors are short of their ends.
The old leader would give its side up if it saw the fork, but it compares only another log's end, which is beyond its own.

**Why it is open.** The candidate could show each voter the place where they differ. But the follower on the shorter side did not make the fork, and after a blackout no witness is proven, so neither can tell that its side was never confirmed.
That needs a new rule for rejoining, and so a change to [the model](../../spec/README.md) first.

**What to do.** Empty no disk, since either side may hold confirmed payments. [Restore the cluster](../../docs/restore.md) with its surviving disks. That has not been tried on this case.

**Test.** `TestAShardWhoseLogForkedJustBeforeABlackoutGoesOn` is expected to fail.
