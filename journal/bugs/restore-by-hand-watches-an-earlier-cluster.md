# A restore by hand to an earlier cluster's point left the last one running

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the restores.

**How it showed.** With `--generation --authority --cluster-id`, one account paid its whole balance in the running cluster and in the new one.

**Cause.** With no old folder, the restore watched and marked the point's cluster.

**Fix.** It takes the cluster with the highest generation among the place's backups of that origin. It signs the mark for that cluster: one that was signed for the authority's first cluster stopped no restored one.

**Test.** `TestARestoreByHandToAnEarlierClustersPointMarksTheLast`.

**Cost.** One more listing of the place.
