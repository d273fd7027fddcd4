# A restore by hand neither watched nor marked its place

**Kind:** wrong answer, and lost data. **State:** fixed. **Found by:** a tester of the fixes, on real processes.

**How it showed.** After `init --generation --authority`, both clusters shipped to one place, and both paid.

**Cause.** Both steps were tied to the old folder, which neither needs.

**Fix.** The place is watched, and with `--authority` it is marked.

**Test.** `TestARestoreByHandWatchesItsPlaceAndMarksIt`.

**Cost.** Such a restore takes 2 s more.
