# A restore that failed halfway left no usable folder

**Kind:** lost data. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L5. When `init --restore` could not write the new folder, the old one was refused from then on, in favour of a successor that did not exist.

**Cause.** The old folder was marked as replaced before the new one was written.

**Fix.** The new folder is written and synced first, with a file `PENDING` that keeps it from being opened. The old one's mark is then linked into place whole. Opening a pending folder finishes the step if the mark names it, and is refused otherwise.

**Test.** `TestARestoreThatCannotWriteItsFolderLeavesTheOldOneUsable` and `TestARestoreThatIsCutShortLeavesExactlyOneFolder`. No real power cut was tried.

**Cost.** The old folder must be on a file system with hard links.
