# Moves that were not yet copied could empty most of a shard

**Kind:** lost data. **State:** fixed. **Found by:** a tester, with random moves under load, and cluster files that came late.

**How it showed.** A replica was moved away and back, and before its server had read that, a second was moved. When the file came, both began on empty folders.
The cluster had one shard, and so no witnesses. It stopped for good, with "confirmed payments may be missing". The same steps could have emptied all three.

**Cause.** `move` asks whether the other replicas are in service. The first said yes, from the folder that it was about to leave.

**Fix.** A replica says how often it had been moved when it began, and counts only if the cluster's folder agrees.

**Test.** `TestAMoveDoesNotCountOnAReplicaThatAnEarlierMoveWillEmpty` in `cmd/tollgate`.
