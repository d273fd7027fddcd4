# `backup verify` said "encrypted" of a place in which half the shards were in the clear

**Kind:** security, by a false report. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** `recipients` was added to every bundle but one. That server shipped its shards in the clear. `backup verify` said "encrypted", and `status` showed no problem.

**Cause.** A point was called encrypted if any shard's base was.

**Fix.** It is so only if every base and log is. The check fails if the shards wrote the newest point for different keys, or some for none. It counts the older objects that are in the clear, among them the rows that an interrupted backup left, and the plain copy of history, which never expires. `status` [names the server whose settings differ](two-places-pass-for-one.md).

**Test.** `TestACheckCallsOnlyThatEncryptedWhichIs`, and `TestAServerWithOtherSettingsForBackupsHasAProblem`.

**Cost.** The check fails during a change of keys, until every shard has its new backup.
