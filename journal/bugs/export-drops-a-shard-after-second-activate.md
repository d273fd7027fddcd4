# After an activation was run again, export left whole shards out

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for export-of-lost-history.

**How it showed.** One of two shards was killed during `tollgate activate`, which failed and was run again. Each shard had archived 4 segments.
The export succeeded, with none of the shard that had stayed up.

**Cause.** That shard had archived its history under the first attempt's generation. The second renamed its life, so that all shards would agree,
and the export took whatever had the earlier name for lost. Only a new segment would have linked it in again.

**Fix.** A life is never renamed. The export follows each shard's own newest life, and each shard marks its own in the archive.

**Test.** `TestAnExportHasEveryShardAfterAnActivationThatMissedOne`.

**Tried and dropped.** On paper, having the second attempt reuse the first's name. The first may land after the second has looked.

**Cost.** The logged `Activate` loses a field, and a life's mark is in its shard's folder. Until a shard has been activated and has reached a place, an export from there has its lost life.
