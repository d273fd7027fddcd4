# An empty disk rejoined on a fork's wrong side

**Kind:** lost data. **State:** fixed, from version 4. **Found by:** the simulator, as a hang. A script of that seed then showed the loss.

**How it showed.** A leader was resumed from before a payment, and a follower that had it lost its disk. The leader gave another replica a longer log, and the empty disk rejoined.

- If the others then heard the witnesses, they dropped their side. The true disk came back, counted as old, and the shard stopped.
- If most witnesses went out of reach first, the three replicas elected the longer side, and went on without the payment.
- With five replicas both happened although a true copy was left, which is within the budget.

**Cause.** A rejoiner compared logs with floors by term and index, without their sums. So the wrong side seemed to reach them.

**Fix.** [A rejoiner stands for every side that it heard](../sides.md). One that has dropped a beaten side counts as unproven in every rule. An empty disk that has taken no part no longer makes the true one look old.

**Test.** `TestAnEmptyDiskElectsNoForkThatTheWitnessesHaveBeaten`, `TestFiveReplicasElectNoForkThatTheWitnessesHaveBeaten`, `TestFiveReplicasGoOnAfterAForkAndALostDisk`, `TestAnEmptyDiskStandsForAReplicaThatTheResumedLeaderCannotReach`,
`TestATrueDiskIsTakenBackAfterItsStandInAnsweredATrial` and `TestATrueDiskIsNotOldForWhatItsEmptyStandInHasSaid`. The simulator's spoilt disks draw this mix again.

**Cost.** Four bytes in each Raft message.
