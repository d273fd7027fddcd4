# A leader that most of its followers did not hear never stepped down

**Kind:** broken promise (Termination). **State:** partly fixed. **Found by:** the simulator. It has not been shown on real processes.

**How it showed.** In 2 of 3,525 fresh seeds, a payment was undecided 5 s after its deadline, while three replicas of five were sound and reached each other. Both had every replica drained, and cuts at random around up to two replicas of each shard.
Another seed, with drained shards of three, had a commit that was not on every shard after 5 s. Those seeds were not kept, so what was traced is a story made after them.

**Cause.** It was not the drain, as was first guessed. The leader heard its followers, and only one of them heard it. [The election timeout](slow-syncs-endless-elections.md) is three times what a majority takes to answer,
and an answer that had yet to come counted as slow. So the timeout grew faster than time passed, up to 15 s, and the leader stayed. Its one follower stood by it, and the others needed that one's vote.
A second cause showed once the excuse was gone, in 2 of 1,150 random stories, as a commit that was not on every shard. A leader used as a relay only a replica with which it had a path both ways.
With none, it reached no other shard. It would have handed over as unfit, but in a drained shard nobody takes over.

**Fix.** A replica counts towards the timeout only if it has acknowledged a new packet within 0.7 s. One on a slow path does so all the time, however late. One that hears nothing does not.
A server with no better relay uses one that says it hears it, though the way back is broken.
The seeds again hold a drained shard's decisions to the 5 s under such cuts.

**What is left.** After both fixes, 2 of 420 such stories still had a commit that was not on every shard. In both, the two leaders kept their majorities and had mostly one-way paths. Why no relay served them was not traced.
Letting a drained leader that is unfit hand over to a drained replica is left to try. Until then `partitionsExcusingTheDrained` excuses postings, but not decisions.

**Test.** `TestALeaderThatMostDoNotHearStepsDown` fails without the first fix, and `TestADrainedLeaderWithOnlyOneWayPathsReachesOtherShards` without the second.
`TestAShardDecidesThoughMostDoNotHearItsLeader` and `TestDrainedShardsOfFiveDecideThroughPartialPartitions` fail without both. `TestDrainedLeadersWithOneWayPathsReachEachOther` is expected to fail.

**Tried and dropped.** The cuts were at first taken out of the seeds altogether, and then drained shards were excused under them. Both hid the bug.
A bound on how much an unanswered packet counts for was considered and not built: paths slower than the bound would have had endless elections again.

**Cost.** When round trips suddenly grow by over 0.7 s, the timeout stops rising until the first late answer comes. A leader that hears followers which do not hear it still takes a while to step down: 3.9 s in one story, whose commit was then 4.85 s late. No format changed.
