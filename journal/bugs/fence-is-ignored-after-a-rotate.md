# During a rotation, old servers ignored the mark of a restore

**Kind:** wrong answer, and lost data. **State:** fixed. **Found by:** a tester of the fixes for restores, on real processes.

**How it showed.** The disaster came before the new ca.pem had been copied. The old servers came back, and served beside the new.

**Cause.** Only the newest authority signed the mark.

**Fix.** The earlier one signs another, for as long as the folder has its key.

**Test.** `TestAServerThatMissedARotationHonoursItsFence`.

**Cost.** None.
