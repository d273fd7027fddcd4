# Given an old copy of a disk, a salvage said that nothing was lost

**Kind:** wrong answer, about lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** One true disk and a snapshot of another were taken for a majority, and 20 confirmed payments were gone.

**Cause.** A copy is, byte for byte, what its server would have left had it stopped then. So no proof from disks can hold.

**Fix.** A report gives [only a time for each shard](../salvage.md#what-is-claimed). Looking for later incarnations, syncs and sightings had only narrowed the bug.

**Test.** `TestAnOldCopyHasAllThatPrecedesTheReportedTime`.

**Cost.** Members check their last payments after every recovery.
