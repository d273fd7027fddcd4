# An interrupted recover could not be run again

**Kind:** a broken promise. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** After a hang-up in step 1, the same command refused the folder that it had begun to fill.

**Cause.** Nothing cleared a folder that was still pending.

**Fix.** `PENDING` is written first. A restore removes what one left, and begins again, if it can open the old folder and so knows that nothing has replaced it.

**Test.** `TestAnInterruptedRecoveryGoesOnAndNoFlagIsDropped`.

**Tried and dropped.** On paper: clearing it whenever the old folder has no `REPLACED`. One that is not mounted looks the same.

**Cost.** None.
