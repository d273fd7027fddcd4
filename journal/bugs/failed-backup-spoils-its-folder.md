# A killed backup and a failed one left their folder unusable

**Kind:** other. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The first backup into a folder was killed, and the second failed. Every later one was refused, since the folder "is not empty, and holds no backup".

**Cause.** Until it has a manifest, only the lock's file marks a folder as a backup's. The second attempt removed that, and left the first one's rows.

**Fix.** An attempt removes the lock's file only if it found the folder empty.

**Test.** `TestABackupThatFailsLeavesItsFolderFitForTheNext` in `internal/server/backup`.

**Tried and dropped.** Nothing.

**Cost.** None.
