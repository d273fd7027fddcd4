# What the old servers confirmed while recover worked was dropped

**Kind:** lost data, and wrong answer. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The old servers started by themselves during the reading. Their shipped payments were neither kept nor listed.

**Cause.** The doors and the place were asked once, before the reading.

**Fix.** The last look at each place follows its mark. If a log has come, the restore begins again, salvage included.

**Test.** `TestWhatTheOldServersShipDuringARestoreIsKept`.

**Cost.** 2 s for each restore.
