# After a move that no server had read, a salvage dropped the best disk

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The cluster's folder said that a replica had moved, and it had served to the end where it was. Its disk was left out, and 20 confirmed payments with it.

**Cause.** A disk that was said to have moved was dropped if the shard had any other.

**Fix.** It competes for the best log, and only does not count towards the proof. Nor is a witness that is said to have left ignored: its floor can still show a loss.

**Test.** `TestADiskThatIsSaidToHaveMovedMayHaveTheBestLog`.

**Cost.** None.
