# After a loss that no link showed, a backup replaced the one that had the lost payments

**Kind:** lost data. **State:** partly fixed; the rest is [all-disks-go-back](all-disks-go-back.md). **Found by:** a tester of the fix for [backup-of-a-lost-shard-replaces-the-sound-one](backup-of-a-lost-shard-replaces-the-sound-one.md), by reading.

**How it showed.** In a test. A backup had three payments within one shard. That shard went back to before them, and the next backup into the same folder succeeded.

**Cause.** The shards were compared with each other, and not with the backup that they were to replace.

**Fix.** A manifest has each shard's life and the number and a hash of its last posting. If a life has changed since, or the shard no longer has that posting, the backup fails, keeps the earlier one, and asks for a new folder.

**What is left.** The first release's manifests have no hash, so the first backup over one compares only the numbers.

**Test.** `TestABackupAfterALossThatNoLinkShowsLeavesTheEarlierOne` and `TestABackupAfterAnUnnoticedLossAndMorePaymentsLeavesTheEarlierOne`.

**A wrong guess.** The hash was first dropped, on paper, since by the next backup that posting is usually in a segment, which may be encrypted. But that segment is a new one, and passes through the command before it is encrypted.

**Cost.** Two fields in the manifest. After an accepted loss, scheduled backups fail until they are given new folders, even if the earlier ones have nothing that was lost. They find that out only after the copying.
