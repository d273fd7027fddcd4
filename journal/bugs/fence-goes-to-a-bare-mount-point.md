# The mark that stops old servers went to a bare mount point

**Kind:** wrong answer, and lost data. **State:** fixed. **Found by:** a tester of the fixes for restores, on real processes.

**How it showed.** With the share not mounted, `recover` gave no warning and never marked it again. One account paid in both clusters.

**Cause.** Any write counted as delivery, and an empty folder as a place that knew of no generation.

**Fix.** A mark counts only in a place that has a backup of the old cluster. An empty one is reported as unread.

**Test.** `TestAMarkOnABareMountPointIsMadeAgain`.

**Cost.** None.
