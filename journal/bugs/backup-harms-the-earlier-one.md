# A passing error made a backup destroy the earlier one

**Kind:** lost data. **State:** fixed. Lead L2. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** A look at one of the earlier backup's segments failed for a moment, so the later backup wrote that file again. It then failed, and removed what it had written. The earlier backup no longer verified.

**Cause.** Any error of `Stat` was taken to mean that the file is absent. The same went for the manifest, which would have had every segment written over.

**Fix.** Only "no such file" means absent. `WriteSegment` looks again before it writes, keeps the file if it is there, and fails if it cannot tell.

**Test.** `TestAPassingErrorCostsTheEarlierBackupNothing`.

**Cost.** None.
