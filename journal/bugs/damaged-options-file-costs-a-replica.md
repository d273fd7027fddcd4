# Damage to a file that holds no data cost a whole replica

**Kind:** needless loss of a copy. **State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** Pebble's `OPTIONS` file was damaged. The replica set its sound log and rows aside, and counted as a lost disk.

**Cause.** Pebble parses its last options at each opening, and any such failure was taken for damaged data.

**Fix.** The store removes that file first. Pebble writes it again.

**Test.** `TestADamagedNoteOfPebblesOptionsCostsNothing`.

**Cost.** None. The label already says which layout a folder has.
