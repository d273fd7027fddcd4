# A cluster that was only cut off went on beside its successor

**Kind:** wrong answer, and lost data. **State:** partly fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The old doors were out of reach during `recover`. Afterwards one account paid its whole balance in each cluster.

**Cause.** `recover` asked only the doors, and nothing told the old servers of their successor.

**Fix.** [Every restore](../one-life.md) refuses while an old door answers, or logs arrive in any place that it knows of. It marks each of those places, and its servers mark one that comes back later.
Old servers look for the mark every second, and before they lead after a start or a pause. If neither doors nor place can be asked, the operator must say `--stopped`.

**What is left.** Old servers run on while they cannot read a signed mark. That is: they have no place; they or the new side cannot reach it, or could not a second ago; or the old authority is lost too, so that nobody can sign.

**Why no system can mend that.** Assume that a majority of each shard serves with no outside party (P121, and the brief's termination), and that a recovery goes through when the old servers and their place are destroyed.
Take two runs. In the first the old servers and a till are cut off from the operator and from every mark, and nobody recovers: they must serve. In the second they are destroyed: the recovery must go through.
Now cut them off as in the first, and let the operator act as in the second. Neither side can tell the third run from its own, so both clusters pay.
The second's delay follows from P121 too, since no payment waits for the place. The proof does not cover old servers that have no place, if the new side or a client can reach them.
A place that answers late is cut off until it does. A mark that anybody could write would let whoever can write to the place stop a sound cluster, so an unsigned one cannot count.
Only a lease from a third party would part the two, and it would stop a sound cluster whenever that party was away.

**Test.** `TestThePlaceShowsAnOldClusterRunningAndThenStopsIt` and `TestAClusterWithNoPlaceIsNotReplacedWhileItsDoorsAreOpen`. `TestAReplacedClusterWithNoPlaceConfirmsNothing` is expected to fail.

**Cost.** Each server lists one folder of the place every second. Step 1 takes 4 s more, and up to 30 s more if the place hangs.

**A second attempt on the proof,** on paper. It holds. A terminal that reaches both clusters could carry the mark across, but the proof's till reaches only the old one.
