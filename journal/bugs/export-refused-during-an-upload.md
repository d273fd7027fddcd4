# An export failed if a segment was being uploaded

**Kind:** broken promise (P60). **State:** fixed. **Found by:** a tester, by reading.

**How it showed.** In a test. An export of a folder, while a leader wrote to it, said that there was no sound copy of the newest segment. After a crash in an upload, every export would have said so until the next upload.

**Cause.** A file had its name from its first byte. Servers read only names that have been logged, but an export reads whatever it finds.

**Fix.** A file is written and synced as `NAME.draft`, and then renamed. S3 shows only whole objects already.

**Test.** `TestAnExportDuringAnUploadEndsBeforeItAndTheNextGoesOn`.

**Tried and dropped.** On paper: having the export leave out a last segment that is damaged. It would then say nothing of one that had decayed.

**Cost.** A folder of the archive must allow a rename.
