# After a loss that no link showed, a backup replaced the one that had the lost payments

**Kind:** lost data. **State:** fixed, for a loss that was accepted or that leaves fewer postings. **Found by:** a tester of the fix for [backup-of-a-lost-shard-replaces-the-sound-one](backup-of-a-lost-shard-replaces-the-sound-one.md), by reading.

**How it showed.** In a test. A backup had three payments within one shard. That shard went back to before them, and the next backup into the same folder succeeded.

**Cause.** The shards were compared with each other, and not with the backup that they were to replace.

**Fix.** A manifest has each shard's life and the number of its last posting. If a life has changed since, or a number has fallen, the backup fails, keeps the earlier one, and asks for a new folder.

**What is left.** A loss that nobody has noticed, once the shard has made as many postings again. That is part of [all-disks-old-serves-stale](all-disks-old-serves-stale.md), and has a test there.

**Test.** `TestABackupAfterALossThatNoLinkShowsLeavesTheEarlierOne`.

**Tried and dropped.** On paper: keeping a hash of the last posting. By the next backup that is usually in a segment, which may be encrypted.

**Cost.** One field in the manifest. After an accepted loss, scheduled backups fail until they are given new folders, even if the earlier ones have nothing that was lost. They find that out only after the copying.
