# After a failed activation, `activate` did not notice a shard that a restore missed

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for restore-misses-a-shard.

**How it showed.** An activation reaches the shards, but the command fails, and is not run again. The cluster is restored again, but one shard keeps its disks. `activate` succeeds, so payments can be split as in [restore-misses-a-shard](restore-misses-a-shard.md).

**Cause.** The folder then has a generation that was not seen to reach every shard, and only some shards await one. That is also how it looks when an activation has missed those shards, and must be repeated.

**Fix.** An activation after a restore has two steps. The first, which already carried the revocations, is now sent even if there are none. Each shard records it, a restore clears the record, and a survey shows it.
The second step is sent only when every shard has confirmed the first. So if one shard serves, and another awaits activation without that record, the other has been restored again, and `activate` refuses.
A shard that only the second step missed has the record, so a repeat works.

**Test.** `TestARestoreThatMissedAShardIsNotActivatedAfterAnActivationWithNoAnswer`. `TestAnExportHasEveryShardAfterAnActivationThatMissedOne` shows that a repeat still works.

**Tried and dropped.** On paper: refusing whenever only some shards await. An activation that missed one could then be finished only by restoring all, which loses what the others have confirmed since.
Also on paper: having each shard say which others it has heard from since its restore. A shard can serve, and be restored again, before another has logged a word from it.

**Cost.** One more call, and act, on each shard. A field in the catalogue, so folder layout 7 and backup layout 6, and one in a survey.
If an activation fails halfway, and a shard that it missed then loses its disks, all must be restored again: nothing shows that it never served.
