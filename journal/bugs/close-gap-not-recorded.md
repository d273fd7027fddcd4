# An operator's second `close-gap` was missing from the record of acts

**Kind:** broken promise. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** After two restores, two gaps had been closed and the acts had one `close_gap`.

**Cause.** The call changes only the catalogue, which the dirty set does not count, so it was taken for a repeat.

**Fix.** Ending the floor's wait counts as a change.

**Test.** `TestEachClosingOfAGapIsAnAct`.

**Cost.** None.
