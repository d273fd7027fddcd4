# A server wrote beneath a volume that had been mounted again

**Kind:** lost data (P4, P21). **State:** fixed. **Found by:** a tester of [the fix for vanished folders](vanished-folder-still-acknowledges.md).

**How it showed.** Each machine's volume in turn was detached for 5 s, and `status` showed no problem afterwards. After a blackout, confirmed payments were gone. The second release needed about 28 s.

**Cause.** The replica and the witness began again on the bare mount point. The volume then hid those open files, and both checked only that something had their names.

**Fix.** They check that it is the same file. The replica then starts again on the volume, which counts as an old disk, and the witness writes its records there from memory.

**Test.** `TestAServerLeavesFilesThatOthersHaveReplaced`.

**Cost.** None. While the volume is away, the shard is still copied to the mount point, which cannot be told from a disk that has been replaced. That copy takes room until someone removes it.
