# A cluster that was only cut off went on beside its successor

**Kind:** wrong answer, and lost data. **State:** partly fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** The old doors were out of reach during `recover`. Afterwards one account paid its whole balance in each cluster.

**Cause.** `recover` asked only the doors, and nothing told the old servers of their successor.

**Fix.** Every restore with `--replaces` refuses while an old door answers, or logs keep arriving in the old place. With no place, it refuses a paused server too. It then leaves a mark there, signed by the old folder, and each activation tries again if that failed. Servers look for it every second, and exit.

**What is left.** Old servers run on if they or the operator cannot reach that place, if there is none, if the old folder and its authority are both lost, or if they are of an earlier release.

**Why nothing can mend the first two.** Assume that a majority of each shard serves with no outside party, as is promised while the place is down, and that a recovery goes through when the old servers and their place are destroyed.
Cut the old servers and a till off from all else. They see what they would in an outage of the place, so they serve. The operator sees what their destruction would show, so the recovery goes through. Only a lease from a third party would part the two, and it would stop a sound cluster whenever that party was away.

**Test.** `TestThePlaceShowsAnOldClusterRunningAndThenStopsIt` and `TestAClusterWithNoPlaceIsNotReplacedWhileItsDoorsAreOpen`.

**Cost.** Each server lists one folder of the place every second. Step 1 takes 2 s more, and up to 30 s more if the place hangs.
