# After a restore, an export into the usual folder kept the lost payments

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [export-skips-missing-segment](export-skips-missing-segment.md).

**How it showed.** Three segments were exported, and a restore lost them. The next export into that folder succeeded, and the folder still had their payments.

**Cause.** An export compared only the segments that its source has. So it noticed nothing until the new life had reached the first lost number.

**Fix.** `export.CheckNoneLater` refuses a folder with a segment beyond the source's last, before anything is written.
A replica that has dropped segments must still have one that the folder has, or two lives could be joined end to end.

**Test.** `TestAnExportRefusesAFolderWithSegmentsThatWereLost` and `TestAnExportOfAReplicasFolderRefusesWhatItCannotCompare`.
`TestAnExportGoesOnFromWhatItHasAlready` used to go on with no segment in common, which is this bug.

**Cost.** An export from a source that is merely behind the folder now fails, until that has caught up. So does one from a replica that has dropped the last segment that was exported: use the archive.
