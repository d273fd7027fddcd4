# After a restore, a renewal broke the first operator's credentials

**Kind:** a broken promise. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The renewed certificate did not match the key on the operator's own machine.

**Cause.** The new folder gave that operator a new key, while the old one went on working.

**Fix.** The new folder certifies the old key, unless the authority is new.

**Test.** `TestARestoreKeepsTheFirstOperatorsKey`.

**Cost.** None.
