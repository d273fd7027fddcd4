# With regular backups by hand, the stream never passed a damaged log

**Kind:** a hang. **State:** fixed. **Found by:** a tester of the stream of changes.

**How it showed.** A job backed up into the cluster's own place oftener than `backups.every`. After one log was damaged, `tollgate changes` waited for ever for the shard's next backup.

**Cause.** Those by hand [put the scheduled ones off](backups-by-hand-stop-all-expiry.md), and the stream reads only the scheduled.

**Fix.** Only a shard's own backups count for its schedule.

**Test.** `TestABackupByHandTakesThePlaceOfNoScheduledOne`.

**Cost.** The place gets both kinds.
