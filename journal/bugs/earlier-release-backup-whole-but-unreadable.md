# A backup from before these fixes was called whole, and could not be restored

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `backup verify` passed a backup that `bc22278` had written. `init --restore` then marked the old folder as replaced, and every `tollgate restore` failed on a malformed row.

**Cause.** The fixes changed the rows of version 1, which is unreleased. The data folder's layout was raised for that, and the backup's was not.

**Fix.** It is raised, so both commands refuse such a backup at once, and say to run the release that wrote it.

**Test.** `TestABackupFromBeforeTheRowsChangedIsRefused`.

**Cost.** Nothing carries data over from `bc22278`: not a folder, a backup or a rolling upgrade. Servers of the two builds cannot read each other's packets.
