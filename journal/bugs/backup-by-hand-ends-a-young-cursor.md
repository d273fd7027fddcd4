# One backup by hand made the stream refuse a cursor that was younger than `keep_for`

**Kind:** a broken promise. **State:** fixed. **Found by:** a tester of the stream of changes.

**How it showed.** An operator backed up once into the cluster's own place. Later, `tollgate changes` said that the place lacked the logs that led to a cursor of 18 s, where `keep_for` was 35 s.

**Cause.** Expiry kept that backup as the oldest, and removed the scheduled one before it. The stream reads none that was taken by hand.

**Fix.** Expiry keeps the cut that the shards' own backups give.

**Test.** `TestABackupByHandTakesThePlaceOfNoScheduledOne`.

**Cost.** None beyond the room that the place needs with no backups by hand.
