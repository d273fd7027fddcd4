# A restore with an old copy of the folder gave tokens again

**Kind:** wrong answer. **State:** partly fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** `--replaces` named a copy from before the last restore. A lock was granted with a lower token than before.

**Cause.** Only the folder and the backup were asked for the last generation.

**Fix.** An activation enters its generation in the register before any server hears of it. A restore, and an activation, refuse a generation that is not above all that the register and the backups beside it have.

**What is left.** If the place is lost too, or was out of reach at each activation, nothing knows of that generation. The restore says so whenever no place confirms it, as in a cluster that never had one.

**Why nothing can mend that.** Assume that a folder and a backup are enough to restore, and that no token rests on a wall clock, since exclusion must outlast a wrong one.
In one history the folder is current. In another it is a copy, a restore has since issued tokens, and all that this wrote is lost. The command reads the same bytes in both, so whatever generation it takes in the first, the lost restore may have taken too. A random choice among 899 would be lower half the time.

**Test.** `TestThePlaceRefusesAGenerationThatWasGiven`.

**Cost.** A copy of the folder from before any activation is refused, and needs `--generation`.
