# Regular backups by hand into the cluster's own place stopped all expiry

**Kind:** a broken promise. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** A job ran `tollgate backup` into that place oftener than `backups.every`. Nothing was ever removed, and `status` showed no problem.

**Cause.** A shard expires old backups after it has taken one. Those by hand counted for its schedule, so none fell due.

**Fix.** Only a shard's own backups count for its schedule.

**Test.** `TestABackupByHandTakesThePlaceOfNoScheduledOne`.

**Cost.** The place gets both kinds. An expiry that fails is still not tried again before the next backup.
