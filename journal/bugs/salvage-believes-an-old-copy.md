# Given an old copy of a disk, a salvage said that nothing was lost

**Kind:** wrong answer, about lost data. **State:** partly fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** One true disk and a snapshot of another were taken for a majority, and 20 confirmed payments were gone.

**Cause.** Each folder counted on its own word.

**Fix.** A server's folder proves nothing, as replica or as witness, if another disk or a witness knows of a later incarnation of it, or of more syncs. Nor does it if any shard's disk saw its replica at work over 90 s after its last [fallback](disks-alone-cannot-be-salvaged.md).

**What is left.** A copy that was made after all the other folders last heard from it is, byte for byte, what its server would have left had it stopped then. Assuming that a salvage has only the folders and the place, and that a snapshot of a device keeps even inodes and dates, both cases give it the same input. So it could only never say that nothing is lost, which is promised for true disks. The report names this condition instead.

Apart from that, another shard's sighting [misses a copy of under two minutes](old-copy-passes-for-ninety-seconds.md), and any before version 3.

**Test.** `TestAnOldCopyOfADiskProvesNothing` and `TestAnotherShardsDiskShowsUpAnOldCopy`.

**Cost.** None.
