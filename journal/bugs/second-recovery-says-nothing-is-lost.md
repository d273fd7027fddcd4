# A second recovery from one salvage said that nothing was lost

**Kind:** wrong answer, about lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** All that the cluster in between had confirmed was gone, and losses.txt said "Nothing is lost".

**Cause.** The salvage's report was copied as it was.

**Fix.** A report gives [only a time for each shard](../salvage.md#what-is-claimed). It also names the cluster whose payments are lost.

**Test.** `TestEachRecoveryJudgesItsOwnPoint`.

**Cost.** None.
