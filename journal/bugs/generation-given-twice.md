# A restore with an old copy of the folder gave tokens again

**Kind:** wrong answer. **State:** partly fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** `--replaces` named a copy from before the last restore. A lock was granted with a lower token than before.

**Cause.** Only the folder and the backup were asked for the last generation.

**Fix.** An activation enters its generation in the register before any server hears of it. A restore, and an activation, refuse a generation that is not above all that the register and the backups beside it have.

A restore asks every place that it knows of, and the new servers tell a place that comes back. If the cluster's register does not answer, the restore skips ten generations.

**What is left.** An older copy is used, and nothing that the later restore wrote can be read. Besides, that restore found no register either, or took more than ten generations, or the cluster never had a register. The report says whenever no place confirms a generation.

**Why no system can mend that.** Assume that a folder and a backup are enough to restore, and that no token rests on a wall clock, since exclusion must outlast a wrong one.
Restore from some bytes, issue a token, and lose all that this wrote. Restore from the same bytes again. The second run has the inputs of the first, so a rule that goes by them gives the same generation, and a random choice is no higher at least half the time.
Likewise no skip covers a lost cluster that took more generations than the skip, since the bytes do not show how many it took.

**Test.** `TestThePlaceRefusesAGenerationThatWasGiven` and `TestAnOldCopyOfTheFolderGivesNoGenerationTwiceThoughThePlaceIsLost`. `TestAnOldCopyOfTheFolderIsRefusedThoughNoRegisterEverAnswered` is expected to fail.

**Cost.** A copy of the folder from before any activation is refused, and needs `--generation`. A restore without its register uses eleven of the 899.

**A second attempt on the proof,** on paper. It holds, but its assumption about clocks is stronger than exclusion needs. A generation that is at least some count of the date would never be lower than today's, and would be right whenever the clock is.
With only 899 generations, a step would have to be about a week, and one clock that is far ahead would use them all up. So it has not been built.
