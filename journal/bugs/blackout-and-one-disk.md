# After a blackout, one lost disk could stop a shard for good

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** The power failed while the leader had an entry that no follower had. A follower rejoined and took it as its recovery point. Then the leader's disk failed.
All three waited for ever for an entry that was nowhere, and had never been confirmed. The simulator met this often, and excused it by vouching.

**Cause.** A recovery point was passed from answer to answer, and nothing lowered it.

**Fix.** An answer gives the real end of the log. A replica that waits at its recovery point with no leader goes on asking, and when all have answered it lowers the point to the best log that is left.
That is safe because a disk now counts as lost until its replica has *caught up*: a confirmed entry was on a majority, so if the lost are a minority, some log has it.
Answers also say how much is known to have been replicated, and the point never falls below that. The simulator's excuse is gone.

**Test.** `TestReplicasThatWaitForALostLeaderGoOn`, `TestARecoveryPointIsNotLoweredPastAConfirmedEntry`, and the seeds. `LOST_ONLY_WHILE_REJOINING` in the model.

**Cost.** A position more in the answer and in the log's head, so the folder's layout is 3. A replica with no leader asks its peers ten times a second while any of them waits.
One case with *two* bad disks of three used to wait, and now forgets. One comes back, with a reboot, as a copy that lacks only its very last syncs, which [no peer has recorded](machine-restored-with-its-memory.md).
The only other holder of those entries has restarted, so does not know that they were replicated, and loses its disk before the first has caught up. The survivors cannot tell that from this bug's case.
