# A true disk was called an old copy after its server was rolled back

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the fixes, on real processes.

**How it showed.** A salvage said that payments might be lost, though it had a majority of true disks.

**Cause.** An earlier release makes no fallbacks, and the last one was taken for the disk's age.

**Fix.** The check applies only to a disk at version 3, which no earlier release can have run on.

**Test.** `TestOnlyADiskAtVersion3IsJudgedByItsFallbacks`.
