# The stream of a replaced cluster ended as if it had caught up

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A restore undid a payment, and the new cluster backed up to another place. A job that still read the old place exited with 0 and said nothing, on every run. Its file summed to 130.00, where the account had 101.00.
With `--follow` it said only that no log had come, and to see `tollgate status`, which showed a healthy cluster.

**Cause.** The reader looked at the restore's mark only to find a successor's backups. With none there, the end of the logs passed for the present.

**Fix.** At the end of a marked cluster's logs, unless the place has a backup of a successor, the reader says that the cluster was replaced and that its last lines may have been undone.
It then fails or, with `--follow` or `--through`, waits, since the place cannot show whether the new cluster is yet to back up there.

**Test.** `TestTheEndOfAReplacedClustersLogsIsNotTakenForThePresent`.

**Cost.** A run that may not wait also fails between a restore and the new cluster's first backup in the same place. The next run goes on as before.
The old cluster's lines are still printed before the failure, since they are the record of what was lost.
