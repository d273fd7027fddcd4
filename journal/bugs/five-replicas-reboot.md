# A shard of five stopped with four up

**Kind:** hang, broken promise. **State:** partly fixed; the rest is [majority-needs-its-witnesses](majority-needs-its-witnesses.md). **Found by:** testers, in the first search for bugs.

**How it showed.** One of five machines was dead. Two others rebooted in turn, on their true disks. Both stayed *rejoining*, and the other two could not elect.

**Cause.** A replica rejoined only with answers from all the others. So one dead machine made each later reboot permanent.

**Fix.** Answers from three others are enough, if each has itself rejoined and caught up. The one that was not asked may hold the rejoiner's forgotten vote or acknowledgement, but needs a third to use it, which must come from one that answered.
So in a shard of five each Raft message names every replica's incarnation. A leader that learns of a newer one forgets what the older acknowledged, and a candidate gives its election up.
A vouch now needs two others within reach, so that a later rejoin meets one that knows its number. With three replicas nothing changes: [that wait remains](reboot-while-another-is-down.md).

**Test.** `TestFiveReplicasOutliveRebootsWhileOneIsDead`, `TestAForgottenAcknowledgementIsNotCounted` and `TestAForgottenVoteIsNotCounted`. The last used to require the wait, and now requires that the vote is not counted.
`TestAReplicaOfFiveThatHearsOnlyTwoWaitsAndSaysForWhom` requires the wait that remains, and its message.
The model holds with five replicas, and `ASK_A_MAJORITY_ONLY`, `VOUCH_UNHEARD` and `COUNT_OUTDATED_ANSWERS` fail. 927 fresh seeds with five replicas had no failure.

**Tried and dropped.** Naming only the numbers. A replica that had heard one at second hand refused the rejoiner's own request, and made it start again.

**Cost.** Five incarnations in each Raft message of such a shard, a byte in the others, and a flag in an answer to a rejoin.
