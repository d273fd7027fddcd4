# A second recovery from one salvage said that nothing was lost

**Kind:** wrong answer, about lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** All that the cluster in between had confirmed was gone, and losses.txt said "Nothing is lost".

**Cause.** The salvage's report was copied as it was.

**Fix.** That line is kept only if the point is [of the last life that served](changed-point-admits-the-suspended.md). Otherwise the report names the cluster whose payments are lost.

**Test.** `TestEachRecoveryJudgesItsOwnPoint`.

**Cost.** None.
