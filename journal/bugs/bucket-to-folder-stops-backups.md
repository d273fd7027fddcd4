# On one host, backups that moved from a bucket to a folder stopped

**Kind:** other promise. **State:** fixed. **Found by:** a tester of [the fix that caused it](restored-cluster-backs-up-to-a-bare-mount-point.md), before any release.

**How it showed.** The new, empty folder was refused as a bare mount point.

**Cause.** A server that had shipped and had no note was taken for one that had just been upgraded. A bucket left no note.

**Fix.** A bucket leaves one.

**Test.** `TestAServerThatHasUsedABucketMayMoveToAnEmptyFolder`.

**Cost.** None.
