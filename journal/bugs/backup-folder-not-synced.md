# A backup's new folder was not synced in its parent

**Kind:** lost data. **State:** fixed. Lead L3. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** A trace of `tollgate backup` into a new folder had no sync of the folders above it. So a power cut could lose a backup that had been reported as done. No such loss was seen.

**Cause.** `backup.Begin` made the folders, and only those inside were synced.

**Fix.** It syncs every folder above its own, since an attempt that was cut short may have made them.

**Test.** `TestABackupSyncsTheFoldersAboveItsOwn`, which needs strace.

**Cost.** A few syncs for each backup.
