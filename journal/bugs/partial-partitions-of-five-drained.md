# Partial partitions held up a drained shard of five

**Kind:** broken promise (Termination). **State:** open. **Found by:** the simulator. It has not been shown on real processes.

**How it showed.** In 2 of 3,525 fresh seeds, a payment was undecided 5 s after its deadline, while three replicas of five were sound and reached each other. Both had every replica drained, clocks that had jumped, and cuts at random around up to two replicas of each shard.
Another seed, with drained shards of three, had a commit that was not on every shard after 5 s.

**Cause.** Not traced. A drained replica campaigns only after two rounds of turns, which is a guess at it.

**Fix.** None. Under such cuts, seeds do not hold a wholly drained shard to the 5 s. Every other rule and shard is judged. With a fix, delete `partitionsExcusingTheDrained`.

**Test.** `TestDrainedShardsOfFiveDecideThroughPartialPartitions`, which is expected to fail. The case with shards of three has no test of its own.

**Tried and dropped.** The cuts were at first taken out of the seeds altogether. A review found that far wider than the bug, and they were put back.

**Cost.** Seeds cannot find another cause of lateness in a wholly drained shard under these cuts.
