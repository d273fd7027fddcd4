# A practice that shared the live place was later restored as the real cluster

**Kind:** lost data, and wrong answer. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** After a disaster the true folder was refused as too old, and a restore by hand took the practice's payments.

**Cause.** A restore watched the place that it read, and not the one that it would write. The highest generation was taken for the last cluster.

**Fix.** [Every restore treats every place alike](../one-life.md). One by hand needs `--stopped` to use the place of an unmarked cluster. If a practice is there all the same, `--cluster-id` chooses.

**A wrong first fix.** It knew a cluster only by its bases, and the practice began before the first of those. The register names it from its start.

**Test.** `TestAPracticeNeitherSharesNorMarksThePlaceOfAClusterThatIsDown` and `TestAPracticeInThePlaceIsNotTakenForTheRealCluster`.

**Cost.** A restore by hand from a place needs one more flag.
