# A cluster that was restored again after growing had a corrupt shard

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fixes, on real processes.

**How it showed.** After growing from one shard to four, the last lacked its holds, and money was not conserved.

**Cause.** An unreleased fix had each replica split the point by itself. A shard whose parent was new too kept the wrong half of the first split.

**Fix.** That fix is undone, and [such a restore is refused again](same-point-cannot-be-restored-after-a-grow.md). Splitting one generation at a time would mend this case. But a leader never splits at version 1 or during a recovery, and a point may be from either.

**Test.** `TestARestoredClusterThatHasGrownIsSentToRecover`.
