# The old release backed up an upgraded cluster, and could not verify that backup

**Kind:** success that was not earned (P109, P113). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** After `upgrade finish`, the old release's `backup` exited with 0 and replaced the earlier backup. Its `backup verify` then exited with 1. The trial release stood in for the next.

**Cause.** Only reading a manifest checked the version. Writing one took its floors, gaps and ends from rows of any version.

**Fix.** `WriteRows` checks each shard's version before it relies on any row, and `Finish` that of the oldest message between shards. The backup is abandoned, and the earlier one kept.

**Test.** `TestTheOldReleaseTakesNoBackupOfAnUpgradedCluster` and `TestNoBackupIsTakenOfMessagesThatAreTooOld`. Three tests in `internal/ops/cut` made their backups of the trial version with this release. They now make them as the next, and check what they did before.

**Tried and dropped.** On paper: checking only in `Finish`. The rows that list the segments have been decoded by then.

**Cost.** The machine that takes backups needs the new release before the upgrade is finished.
