# An early --until restored the replaced cluster, with its mistake

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The time was in the last cluster's life, and before its oldest backup. The new cluster had the very end of the one before, which the first restore had undone.

**Cause.** Any cluster with a point before that time would do.

**Fix.** A replaced cluster is used only if it ran until that time, or `--cluster-id` names it.

**Test.** `TestATimeAfterAReplacedClustersEndDoesNotBringItsMistakeBack`.

**Cost.** None.
