# A leader that most of its followers did not hear never stepped down

**Kind:** broken promise (Termination). **State:** fixed. **Found by:** the simulator. It has not been shown on real processes.

**How it showed.** In 2 of 3,525 fresh seeds, a payment was undecided 5 s after its deadline, while three replicas of five were sound and reached each other. Both had every replica drained, and cuts at random around up to two replicas of each shard.
Another seed, with drained shards of three, had a commit that was not on every shard after 5 s. Those seeds were not kept, so what was traced is a story made after them.

**Cause.** It was not the drain, as was first guessed. The leader heard its followers, and only one of them heard it. [The election timeout](slow-syncs-endless-elections.md) is three times what a majority takes to answer,
and an answer that had yet to come counted as slow. So the timeout grew faster than time passed, up to 15 s, and the leader stayed. Its one follower stood by it, and the others needed that one's vote.
A second cause showed once the excuse was gone, in 2 of 1,150 random stories, as a commit that was not on every shard. A leader used as a relay only a replica with which it had a path both ways.
With none, it reached no other shard. It would have handed over as unfit, but in a drained shard nobody takes over.
After both were fixed, 2 of 420 such stories still had one. Relays knew only of paths that work both ways. A leader gave every packet to the one replica with which it had such a path,
and that one sent it on by a broken path, though another could have delivered it. In shards of five, the limit of two relays could also be too few.

**Fix.** A replica counts towards the timeout only if it has acknowledged a new packet within 0.7 s. One on a slow path does so all the time, however late. One that hears nothing does not.
If no relay says that it reaches the far end, every replica that hears the sender has its turn. Each packet says whom its sender hears one way, and a relay takes the shortest way through the two shards that those reports show.
A packet's detours are counted, up to the number of a shard's replicas. The seeds hold a drained shard's decisions and postings to the 5 s under such cuts, with no excuse.

**Test.** `TestALeaderThatMostDoNotHearStepsDown` fails without the fix to the timeout. `TestAShardDecidesThoughMostDoNotHearItsLeader`, `TestDrainedShardsOfFiveDecideThroughPartialPartitions` and `TestADrainedLeaderWithOnlyOneWayPathsReachesOtherShards` failed at first too.
`TestDrainedLeadersWithOneWayPathsReachEachOther`, `TestDrainedLeadersThatAreFourRelaysApartReachEachOther` and `TestADrainedLeaderTriesARelayThatOnlyHearsIt` are for the relays, and `TestAPacketsDetoursAreCountedAndBounded` for their limit.
Of random stories with one-way cuts around both leaders, 3 of 600 failed before the last fix. After it none of 1,500 did, with more cuts and a stricter check.

**Tried and dropped.** The cuts were at first taken out of the seeds altogether, and then drained shards were excused under them. Both hid the bug.
A bound on how much an unanswered packet counts for was considered and not built: paths slower than the bound would have had endless elections again.
A relay that knew no way at first gave the packet to all the far shard's replicas. That changed no format, and passed 4,000 stories. But it could not join leaders that were three relays apart, and it multiplied every packet for a server that hears nobody.

**Cost.** When round trips suddenly grow by over 0.7 s, the timeout stops rising until the first late answer comes. A leader that hears followers which do not hear it still takes a while to step down: 3.9 s in one story, whose commit was then 4.85 s late. The header of a packet between servers has two more bytes, and up to six more with 48 servers while its sender hears one that it does not reach.
