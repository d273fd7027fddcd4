# A backup of shards that disagreed replaced the sound one that the alarm said to restore

**Kind:** lost data (P39, P108, P110). **State:** fixed. **Found by:** a tester of the fix for all-disks-old-serves-stale.

**How it showed.** A shard accepted a loss, and its link stopped. The nightly backup then succeeded, deleted the earlier one's files, and verified. Restored, its accounts held 19999804 of 20000000.

**Cause.** Nothing in taking a backup looked at the links, or at whether a shard knew that it had lost data.

**Fix.** Before the manifest is written, the copied rows are compared: each link's receiver must have applied no fewer messages than were acknowledged and no more than were sent, with the sender's checksum. And no shard may have logged a loss that is not yet accepted. Otherwise the backup fails, and leaves the folder as it was. A loss that no link had a part in [has its own entry](backup-after-a-loss-that-no-link-shows.md).

**Test.** `TestABackupOfShardsThatDisagreeFailsAndLeavesTheEarlierOne`.

**Tried and dropped.** On paper: having a leader refuse the cut. A new one learns of a stopped link late, and an audit needs a cut to show the damage.

**Cost.** A cluster that goes on with a stopped link cannot be backed up, even into an empty folder. It finds that out only after the copying.
