# After a second restore, export gave the lost history

**Kind:** wrong answer. **State:** partly fixed.

**How it showed.** A cluster archived 12 segments, was restored again, and archived 2. The export had the payments of the 12, and none of the 2.

**Cause.** Both lives uploaded under one cluster's id, and the export followed the longer chain.

**Fix.** A restored shard's objects have its life in their names, and it uploads nothing until it is activated. The export follows the newest life.

What is left: until the new life has archived one segment on some shard, the archive shows no sign of it, and an export gives the life before. A life that inherited any segment archives it at once. Closing the rest needs an object that marks each activation.

**Test.** `TestAnExportAfterASecondRestoreHasNothingThatWasLost`.

**Cost.** The names of a restored cluster's objects have a new part.
