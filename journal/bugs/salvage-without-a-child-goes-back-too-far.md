# Without a child's disks, a salvage went back to the backup

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** Payments from seconds before the split were not kept, though the surviving disks had them all.

**Cause.** Only the ends of logs were tried as cuts, and each of those needs the child.

**Fix.** The time of each split is tried too.

**Test.** `TestWithoutAChildsDisksAllBeforeItsBirthIsKept`.

**Cost.** None.
