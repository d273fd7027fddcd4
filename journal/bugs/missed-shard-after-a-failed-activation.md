# After a failed activation, `activate` does not notice a shard that a restore missed

**Kind:** wrong answer. **State:** open. **Found by:** a tester of the fix for restore-misses-a-shard.

**How it showed.** An activation reaches the shards, but the command fails, and is not run again. The cluster is restored again, but one shard keeps its disks. `activate` succeeds, so payments can be split as in [restore-misses-a-shard](restore-misses-a-shard.md).

**Cause.** The folder then has a generation that was not seen to reach every shard, and only some shards await one. That is also how it looks when an activation has missed those shards, and must be repeated.

**Fix.** None yet. A survey could say which other shards one has heard from since its restore: a shard that awaits activation, and that another has heard from, has been restored again.

**Test.** `TestARestoreThatMissedAShardIsNotActivatedAfterAnActivationWithNoAnswer` is expected to fail.

**Tried and dropped.** On paper: refusing whenever only some shards await. An activation that missed one could then be finished only by restoring all, which loses what the others have confirmed since.
