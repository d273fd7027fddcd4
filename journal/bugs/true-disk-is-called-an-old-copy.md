# A true disk was called an old copy after its server was rolled back

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the fixes, on real processes.

**How it showed.** A salvage said that payments might be lost, though it had a majority of true disks.

**Cause.** An earlier release makes no fallbacks, and the last one was taken for the disk's age.

**Fix.** No disk is judged any more. A report gives [only a time for each shard](../salvage.md#what-is-claimed).

**Test.** `TestEverySetOfDisksHasAllThatPrecedesItsReportedTime`.
