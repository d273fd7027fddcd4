# --until restored the end of a life that had been given up

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes for restores, on real processes.

**How it showed.** The time was in a cluster's second life, which had no backup yet. A mistake of the first life came back.

**Cause.** The check compared clusters and not lives. With `--disk`, the cluster that `recover` expected also passed for the operator's choice.

**Fix.** It compares lives, and only `--cluster-id` is a choice. `recover` also refuses disks that have nothing of the last life.

**Test.** `TestALifeThatASecondRestoreGaveUpIsNotTakenUnasked`.

**Cost.** None.
