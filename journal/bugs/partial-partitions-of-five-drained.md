# A leader that most of its followers did not hear never stepped down

**Kind:** broken promise (Termination). **State:** fixed. **Found by:** the simulator. It has not been shown on real processes.

**How it showed.** In 2 of 3,525 fresh seeds, a payment was undecided 5 s after its deadline, while three replicas of five were sound and reached each other. Both had every replica drained, and cuts at random around up to two replicas of each shard.
Another seed, with drained shards of three, had a commit that was not on every shard after 5 s. Those seeds were not kept, so what was traced is a story made after them.

**Cause.** It was not the drain, as was first guessed. The leader heard its followers, and only one of them heard it. [The election timeout](slow-syncs-endless-elections.md) is three times what a majority takes to answer,
and an answer that had yet to come counted as slow. So the timeout grew faster than time passed, up to 15 s, and the leader stayed. Its one follower stood by it, and the others needed that one's vote.

**Fix.** A replica counts towards the timeout only if it has acknowledged a new packet within 0.7 s. One on a slow path does so all the time, however late. One that hears nothing does not.
The seeds again hold drained shards to the 5 s under such cuts.

**Test.** `TestALeaderThatMostDoNotHearStepsDown`, with and without a drain, and `TestDrainedShardsOfFiveDecideThroughPartialPartitions`. Both fail without the fix.

**Tried and dropped.** The cuts were at first taken out of the seeds altogether, and then drained shards were excused under them. Both hid the bug.
A bound on how much an unanswered packet counts for was considered and not built: paths slower than the bound would have had endless elections again.

**Cost.** When round trips suddenly grow by over 0.7 s, the timeout stops rising until the first late answer comes. No format changed.
