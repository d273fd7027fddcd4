# A blank witness stood in for a late one

**Kind:** lost data (P21, P148, P420). **State:** fixed. **Found by:** a tester of storage.

**How it showed.** One site was down while payments were confirmed. After a blackout another had empty disks, and the third an old replica. Its true witness started late, and the shard served without the payments.

**Cause.** A rejoin after a blackout, and an election, counted every witness that answered.

**Fix.** [No quorum may be hidden](../hidden-quorums.md). A blank witness counts as silent, and in an election only once all have answered.

**Test.** `TestNoMixOfVotersWithinTheBudgetForgetsAConfirmedEntry` and `TestABlankWitnessStandsInForNoOther`.

**Cost.** Such a shard waits for the late witness, [as it must](majority-needs-its-witnesses.md#a-blank-witness-beside-a-silent-one). If two replicas are resumed with their memory instead, all three still elect one without it: see [machine-restored-with-its-memory](machine-restored-with-its-memory.md).
