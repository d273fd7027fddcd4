# A mirror copied no backups while no logs came

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** The first place refused logs, and took backups. It could restore 20 later payments. The mirror had none of them, and named no problem.

**Cause.** A mirror waited for ever for a log to follow a backup.

**Fix.** Once no log has come for five seconds, it copies the later backups, and reports that logs are missing. It also skips no logs that follow the backup which the newest cut needs. By reading, it did so when another shard had long been dead.

**Test.** `TestAMirrorCopiesBackupsWhileNoLogsCome` and `TestAMirrorSkipsNoLogThatTheNewestCutNeeds`. The script that first showed it restores one cluster twice, which the place now refuses. It passes if it puts the place back in between.

**Cost.** Those backups gather in the mirror until logs come again, as they do in the first place.
