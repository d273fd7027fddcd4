# An old disk that had just rejoined was trusted when another was lost

**Kind:** lost data (P4, P21). **State:** fixed. **Found by:** a tester of storage.

**How it showed.** On three machines, all rejoined after a blackout, one on an old copy. The only disk with the last payment was lost before there was a leader. The others lowered their recovery points, and served.

**Cause.** Only a replica that was still asking counted as unproven.

**Fix.** It is unproven until it has caught up, and can be vouched for until then. [No quorum may be hidden](../hidden-quorums.md).

**Test.** `TestNoMixOfVotersWithinTheBudgetForgetsAConfirmedEntry` and `TestReplicasThatWaitForALostLeaderGoOn`.

**Cost.** A disk that is lost in that moment needs vouches for the others.
