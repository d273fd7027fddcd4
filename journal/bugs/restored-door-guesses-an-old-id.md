# A restored cluster's empty door gave ids from the gap

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L11. A server with an empty disk, whose peers were all down, gave a terminal a time of generation 0. Payments with such ids are answered `lost` once the gap is closed.

**Cause.** A door that has heard no id clock guesses one from its date.

**Fix.** A door whose id clock is below its cluster's first generation lets in only operators. It could have served nobody else anyway.

**Test.** `TestARestoredDoorThatKnowsNothingGivesNoIDFromTheGap`.

**Tried and dropped.** On paper, guessing the cluster file's first generation. That is in the gap too, once the same servers have been restored again.

**Cost.** None.
