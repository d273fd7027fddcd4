# Partial partitions held up a drained shard of five

**Kind:** broken promise (Termination). **State:** open. **Found by:** the simulator. It has not been shown on real processes.

**How it showed.** In 2 of 3,525 fresh seeds, a payment was undecided 5 s after its deadline, while three replicas of five were sound and reached each other. Both had every replica drained, clocks that had jumped, and cuts at random around up to two replicas of each shard.
Another seed, with drained shards of three, had a commit that was not on every shard after 5 s.

**Cause.** Not traced. A drained replica campaigns only after two rounds of turns, which is a guess at it.

**Fix.** None. Seeds have no such cuts until there is one. Then move `partialPartitions` from the test to `spells`.

**Test.** `TestDrainedShardsOfFiveDecideThroughPartialPartitions`, which is expected to fail.

**Tried and dropped.** Nothing.

**Cost.** None.
