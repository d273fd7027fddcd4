# One Activate made every later backup impossible to restore

**Kind:** lost data. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** An operator with the role `servers` called `Activate(899)`. Backups went on succeeding, and no generation was left in which to restore them.

**Cause.** Only the command line consulted the cluster's folder. Servers took any higher generation from any such operator.

**Fix.** The folder's authority signs a warrant for each generation, after recording it, and doors refuse an activation without one. The last hundred generations cannot be skipped to with `--generation`, or taken by a cluster that awaits no activation. `tollgate backup` says when the cluster is among them.

**Test.** `TestOneActivationCannotMakeEveryBackupUseless`, `TestTheLastGenerationsAreKeptForRestores` and `TestAWarrantIsGoodForOneStatementAndOneCluster`.

**Tried and dropped.** On paper, a bound of a few generations above the cluster file's. The folder would still not know of those, so the next restore would issue lower tokens.

**Cost.** `ActivateRequest` has a new field, and only `tollgate activate` can make the call.
