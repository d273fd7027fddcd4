# A restored shard that had once met an old disk refused to run without it too

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for two-old-disks-outrun-their-proof.

**How it showed.** A cluster was restored a second time, after a reboot. One server started on its disk from the first time, and the shard rightly refused. It was given its restored disk, and the shard still refused.

**Cause.** The old disk had shown the two others that they had lost syncs, which they recorded. Only a sync marker could tell them that a restore had done that, so they never again counted as new.

**Fix.** A replica that is shown up counts as formatted anew if it has joined no life, has no entry, and was formatted after the other's life began. It still counts as lost unless all are new.
If the earlier life's clock was ahead, all the shard's servers must be restored again, as before.

**Test.** `TestARestoreThatMissesOneDiskWaitsForIt`.

**Tried and dropped.** On paper: ignoring the proof of an earlier life, which brings back [lost-life-wins-one-shard](lost-life-wins-one-shard.md).

**Cost.** None.
