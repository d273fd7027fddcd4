# After a failed sync, a restart took the unwritten bytes for durable

**Kind:** lost data. **State:** fixed. It includes Lead L1. **Found by:** testers, in the first search for bugs.

**How it showed.** A follower failed one sync of its log, was restarted, and acknowledged the entry. The client heard "committed" with one copy on a disk.
If each of a shard's disks failed one sync, all three were set aside at the next reboot, since each log had a hole.

**Cause.** Linux reports a failed write once, and keeps the pages cached as clean. The next process read the record from that cache, and its own sync had nothing to write.

**Fix.** `store.Rewrite` writes such bytes again, and then syncs. Two places believed an earlier process's bytes: the log's last record, and a `.partial` copy of a segment when the copy is resumed (L1).

Labels, whole segments, Pebble's tables, the archive's objects and a backup's files needed nothing: each is written afresh, and is renamed or named only after its own sync has succeeded.
A start now also syncs the data folder before it removes the rows that a snapshot replaces.

**Test.** `TestAnEntryWhoseSyncFailedIsDurableOnceItIsBelieved` and `TestAFlushWhoseSyncFailedIsDurableOnceItIsBelieved` in the store. The simulator's disk now behaves as Linux does after a
failed sync, in every seed, and in `TestAShardOutlivesOneFailedSyncOnEachDisk` and `TestACopyWhoseSyncFailedIsWrittenAgain`.

**Tried and dropped.** Writing Pebble's manifest again proved needless, since Pebble makes a new one whenever it opens. The test of a flush pins that.
Marking the folder as damaged was considered. One error on each disk would then condemn a whole shard.

**Cost.** A start writes one record again, and makes one more sync. A resumed copy writes what it has again.
