# A running mirror did not exit after a takeover

**Kind:** a broken promise. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** It said each round that it could not copy, and ran on.

**Cause.** It met the mark only when it removed old backups, which needs new logs.

**Fix.** It looks for the mark in every round.

**Test.** `TestARunningMirrorEndsWithATakeoverByHand`.

**Cost.** None.
