# A backup by hand with its own key stopped the mirror

**Kind:** crash. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** After `tollgate backup PLACE --encrypt-to OTHER`, the mirror exited at every start, and a takeover failed with the cluster's key.

**Cause.** The mirror copied that backup before the log that led to it. It became the mirror's newest, and no later one was copied.

**Fix.** The mirror starts from one of the shard's own backups, and waits for the log before one by hand as before any other. If it must take one by hand to cross a hole, it also takes the shard's next. A restore passes over one by hand that its keys do not open, and nothing expires on the strength of one.

**Test.** `TestAMirrorDoesNotComeToRestOnABackupWithOtherKeys` and `TestNoBaseExpiresForOneThatCannotBeRestored`.

**Cost.** None.
