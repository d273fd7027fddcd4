# A cluster was activated though a repeated restore had missed one shard

**Kind:** wrong answer. **State:** partly fixed; the rest is [old-cluster-still-serves](old-cluster-still-serves.md). **Found by:** a tester of the fix for disk-of-a-lost-life-wins.

**How it showed.** A cluster of two shards was restored a second time, but two or all three servers of one shard started on their disks from the first. `activate` succeeded, and the accounts held 20500 of 20000.

**Cause.** That shard has a majority of good disks, so cannot know. `activate` saw that only some shards awaited it, but that is also so when it is repeated after a failure.

**Fix.** The cluster's folder records each generation after which no shard awaits an activation. If the last is such a one, and only some shards await, `activate` refuses and names the others. The restored shards go on serving nothing.

**What it does not cover.** Until it is stopped, the shard that was missed serves calls [that need no other](dormant-shards-talk.md), and the next restore loses those. An activation that failed and was never repeated needed [a fix of its own](missed-shard-after-a-failed-activation.md).

**Test.** `TestARestoreThatMissedAShardIsNotActivated`. `TestAnExportHasEveryShardAfterAnActivationThatMissedOne` shows that a repeat still works.

**Tried and dropped.** On paper: comparing each shard's generation with the folder's. That needs a new field in a survey, and the same record.

**Cost.** An empty file in `generations/` for each activation.
