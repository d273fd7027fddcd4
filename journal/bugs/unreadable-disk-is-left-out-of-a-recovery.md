# `recover` went on without sound disks that it might not read

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** It ran as another user than the replicas' folders belonged to. It left all three disks out with a note, and kept none of their 20 payments.

**Cause.** Any error from a replica's label was taken for an empty folder. Errors from a witness's record, the list of the revoked, the lock, fallbacks and markers were dropped too.

**Fix.** A salvage first opens everything in each folder, and stops at any error but "does not exist". So does a later failure to read a label, a witness's record, the lock or that list. `Folder.has`, `backup.IsPlace` and a server's look for its own mark no longer answer "no" to an error.

**Test.** `TestAFileOfADiskThatCannotBeReadStopsASalvage`, and `TestNoUnreadableFileOfAPlacePassesForAnAbsentOne`.

**Cost.** If a failing disk has a file that cannot be opened, the operator must copy what can be, and name the copy.
