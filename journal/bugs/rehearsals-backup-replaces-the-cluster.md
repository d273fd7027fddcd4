# A rehearsal's backup could replace the real cluster

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** `init --restore --replaces` took a backup of a rehearsal, and marked the real cluster's folder as replaced. Whatever had been paid in the rehearsal was then real.

**Cause.** A rehearsal has the origin of its cluster, and a manifest did not say that it was of one.

**Fix.** The manifest says so, and `--replaces` refuses it. It can still be rehearsed. `--generation` still takes it, as the last resort for one who has no other backup.

**Test.** `TestARehearsalsBackupReplacesNoCluster`. `TestNoSeriesOfRestoresRepeatsAToken` now restores such backups with `--generation`.

**Tried and dropped.** On paper: refusing a backup of any cluster that the folder does not list. After a restore with `--generation` it does not list them all, so a sound backup would be refused.

**Cost.** A field in the manifests of rehearsals. Other manifests are as they were. A rehearsal's backup from before this fix is not recognised.
