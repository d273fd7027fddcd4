# A mirror skipped late logs for a backup that its keys did not open

**Kind:** lost data, and a wrong answer. **State:** fixed. **Found by:** a tester of [an earlier fix](backup-by-hand-breaks-the-mirror.md).

**How it showed.** Logs were ten seconds late, and a backup was taken by hand meanwhile, with another key. The mirror then reported a point two seconds old, which a takeover could not restore.

**Cause.** After five seconds the mirror copied that backup, and went on from there. The logs before it were never copied, and its point was planned with that backup.

**Fix.** The mirror still copies such a backup, but gives up the logs before it only once a later one has come. The point that it reports counts on no backup that the cluster's keys cannot open.

**Test.** `TestAMirrorCopiesLogsThatComeLongAfterABackup`.

**Cost.** None.
