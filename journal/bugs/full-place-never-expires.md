# A full place stayed full

**Kind:** hang. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** With the folder full and `keep_for` lowered, all 30 backups stayed, and nothing was shipped.

**Cause.** Expiry ran only after a new backup had been written.

**Fix.** It also runs after a backup that failed, and with each survey while logs cannot be shipped.

**Test.** `TestOldBackupsExpireWhileThePlaceIsFull`.

**Cost.** None.
