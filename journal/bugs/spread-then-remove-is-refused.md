# After a spread to six machines, the three old ones could not be removed

**Kind:** compatibility. **State:** fixed. **Found by:** a tester of the fixes for growth.

**How it showed.** Three machines were added and the shards spread, so as to replace the old three. Their removal was refused for want of servers. No release had this.

**Cause.** [The fix for missing witnesses](spread-to-six-machines-gives-no-witnesses.md) gave them unasked, and they cannot be taken away.

**Fix.** Only `machine spread --add-witnesses` gives them.

**Test.** `TestASpreadGivesWitnessesThoughAReplicaDiesMeanwhile` checks that a plain spread gives none.

**Cost.** An operator must ask for witnesses. Until then the shard refuses to run after an old disk and a lost one, as on three machines.
