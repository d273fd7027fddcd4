# After a restore to before a split, cursors were malformed, and not lost

**Kind:** wrong answer (P497). **State:** fixed. **Found by:** a tester of the restores.

**How it showed.** A member was told to begin again, but not to discard the postings that the restore had lost. A door that had missed a split called good cursors malformed too.

**Cause.** The door judged a cursor of more shards than it knew by itself.

**Fix.** It asks every shard first. If one has split, that refuses for now. If none has, the cursor is `lost` in a cluster that was restored, and `malformed` in any other.

**Test.** `TestACursorFromAfterASplitThatWasUndoneIsLost`, `TestADoorThatMissedAGrowthRefusesUntilItHasTheFile`.

**Cost.** None.
