# After a second restore, export gave the lost history

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A cluster archived 12 segments, was restored again, and archived 2. The export had the payments of the 12, and none of the 2.

**Cause.** Both lives uploaded under one cluster's id, and the export followed the longer chain.

**Fix.** A restored shard's objects have its life in their names, and it uploads nothing until it is activated. The export follows the newest life. Servers also write a small object as soon as such a life is activated, so that one which has archived nothing yet still hides the last. A place that is out of reach then learns of it late.

**Test.** `TestAnExportAfterASecondRestoreHasNothingThatWasLost` and `TestAnExportHasNothingOfALostLifeEvenIfTheNewOneHasArchivedNothing`.

**Cost.** The names of a restored cluster's objects have a new part.
