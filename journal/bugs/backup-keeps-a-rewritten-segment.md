# A backup succeeded, and did not verify, after one that was killed

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [backup-harms-the-earlier-one](backup-harms-the-earlier-one.md).

**How it showed.** A segment was deleted from an encrypted backup, as the pages advise for a damaged one. The next backup wrote it again, and was killed. The one after that succeeded, and `backup verify` called the segment damaged.

**Cause.** A segment was kept if its size was that in the earlier manifest. Encrypting it again gives other bytes of the same size, and only the killed backup knew their checksum.

**Fix.** A file that is not older than the earlier manifest is kept only if it has that manifest's checksum. Otherwise it is written again.

**Test.** `TestABackupKeepsNoSegmentThatAnUnfinishedOneWroteAgain`.

**Cost.** Such files are read once. After a folder was copied without its dates, that may be all of them.
