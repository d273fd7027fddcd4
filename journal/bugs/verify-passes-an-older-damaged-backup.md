# `backup verify` passed a place whose older backup was damaged

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** The rows of the older of two backups decayed. `backup verify` exited with 0, and a restore of that backup failed.

**Cause.** `Place.Check` read the objects of only each cluster's newest point.

**Fix.** It reads every base's rows, each segment once, and every log, and names all the damage. It passes over what has expired meanwhile. Where no logs are shipped, it also fails for a backup by hand that lacks a shard.

The tester's script could not run at first, since a restore had come to need `--stopped` for any place. One that has only backups by hand is no running cluster's, and no longer needs that.

**Test.** `TestACheckReadsTheOlderBackupsAndLogs`, and `TestAPlaceOfBackupsByHandIsRestoredWithNoWordOfTheOldServers`.

**Cost.** It reads `keep_for` of logs, where it read up to `every`: at least twelve times as many by default. A backup whose rows have been deleted fails it until its description is deleted too, or expires. An older log that is missing is not noticed, since an outage leaves such holes.
