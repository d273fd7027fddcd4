# After a spread, the last release's commands could not read the cluster's folder

**Kind:** compatibility. **State:** fixed. **Found by:** a tester of the fixes for growth.

**How it showed.** A script that paid with the earlier program stopped after a spread. No release had this.

**Cause.** [The fix for missing witnesses](spread-to-six-machines-gives-no-witnesses.md) wrote moves from server 0 unasked, which that program refuses.

**Fix.** Only `machine spread --add-witnesses` writes them.

**Test.** `TestASpreadGivesWitnessesThoughAReplicaDiesMeanwhile` checks that a plain spread gives none.

**Cost.** Whoever gives that flag must first upgrade every program that reads the file.
