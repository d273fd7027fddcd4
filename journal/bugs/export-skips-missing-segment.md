# `export --shard` succeeded although a segment was missing

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A replica's folder had segments 1 and 3. The export succeeded, and sums over it were wrong.

**Cause.** Only an export from the archive checked the numbers.

**Fix.** `export.CheckNoGap` requires that the segments in the folder, with those that were exported before, run from 1 without a gap. It does so before anything is written.

**Test.** `TestAnExportOfAReplicasFolderRefusesAGap` and `TestAnExportGoesOnFromWhatItHasAlready`.

**Cost.** A first export cannot come from a replica that has dropped segments. Use the archive.
