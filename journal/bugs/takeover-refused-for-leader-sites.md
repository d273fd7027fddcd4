# recover --hosts was refused if the cluster named leader_sites

**Kind:** a broken promise. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A takeover in other sites failed, and no flag helped.

**Cause.** The new file had new servers and the old `leader_sites`.

**Fix.** It keeps only those sites that the new servers have.

**Test.** `TestAnInterruptedRecoveryGoesOnAndNoFlagIsDropped`.

**Cost.** None.
