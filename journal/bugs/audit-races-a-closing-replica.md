# An audit could crash a server whose replica was closing

**Kind:** crash. **State:** fixed. **Found by:** the race detector, on real processes that were audited while replicas moved, in [a build with random pauses](../rare-interleavings.md).

**How it showed.** The detector reported that an audit's check of a segment read the table of open files while the replica cleared it. That can end a Go program with "concurrent map iteration and map write". No such crash was seen. An audit or a backup could also find its file closed in the middle of a read, and a later read left a file open for good.

**Cause.** `history.Files.Close` took no lock, and assumed that no file was in use. But a cut is read on its caller's goroutine, and a replica that stops or is moved does not wait for that.

**Fix.** `Close` takes the lock, and leaves each file that is in use to its last reader. Later reads keep no file open.

**Test.** `TestAReadOutlastsTheClosingOfItsFolderAndLeavesNoFileOpen`.

**Cost.** None.
