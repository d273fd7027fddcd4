# A restore dropped --encrypt-to

**Kind:** security. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The new cluster's backups went out in the clear.

**Cause.** If the place was the same, all the old settings for backups overwrote the new.

**Fix.** Each setting is inherited only if it was not given, so a new place keeps the old keys too. `recover` had dropped flags in the same way when it was run again. It now refuses any flag of step 1 that the folder was not made with.

**Test.** `TestAnInterruptedRecoveryGoesOnAndNoFlagIsDropped`.

**Cost.** None.
