# A restore with an old copy of the folder gave tokens again

**Kind:** wrong answer. **State:** partly fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** `--replaces` named a copy from before the last restore. A lock was granted with a lower token than before.

**Cause.** Only the folder and the backup were asked for the last generation.

**Fix.** An activation enters its generation in the register before any server hears of it. A restore, and an activation, refuse a generation that is not above all that the register and the backups beside it have.

**What is left.** If the place is lost too, nothing knows of that generation. The restore says so if it cannot read the place.

**Test.** `TestThePlaceRefusesAGenerationThatWasGiven`.

**Cost.** A copy of the folder from before any activation is refused, and needs `--generation`.
