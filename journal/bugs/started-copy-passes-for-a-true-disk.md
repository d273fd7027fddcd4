# An old copy that had been booted passed for a true disk

**Kind:** wrong answer, about lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A salvage said that nothing was lost, and 20 confirmed payments were gone.

**Cause.** The boot gave the copy a new incarnation, so no other disk knew of a later one.

**Fix.** A report gives [only a time for each shard](../salvage.md#what-is-claimed).

**Test.** `TestAnOldCopyHasAllThatPrecedesTheReportedTime`.

**Cost.** None.
