# The rows changed again, and older backups and folders were taken for this build's

**Kind:** wrong answer (P109, P110). **State:** fixed. **Found by:** a tester of the fix for all-disks-old-serves-stale.

**How it showed.** `backup verify` called whole a backup from before `0885257`, which `restore` could not read. A server marked that build's sound folder as damaged.

**Cause.** The catalogue, the links' cursors, entries, payments and leases got new fields under version 1, and neither layout was raised. It had [happened before](earlier-release-backup-whole-but-unreadable.md), and nothing checked for it.

**Fix.** The folder's layout is 4 and the backup's 5, so both are refused by name. `testdata/formats` now records the version and both layouts, and `-rewrite` refuses to change the format of anything but a packet while those stay the same.

**Test.** `TestABackupFromBeforeTheLinksChangedIsRefused` and `TestAFolderFromBeforeTheRowsChangedIsRefused`.

**Cost.** Nothing carries data over from the earlier layouts.
