# A shard whose disks had all gone back served stale balances, though another shard had the proof

**Kind:** wrong answer (P21). **State:** partly fixed. **Found by:** a tester's lead.

**How it showed.** In the simulator, all three of a shard's servers rebooted on copies of their disks from before three payments. Its link with the other shard stopped and said so, but the shard went on giving the old balances.

**Cause.** No replica can tell such disks from true ones. A link's cursors can, but all that they did was stop the link, and neither shard was told which of them had lost the data.

**Fix.** Only in part. A leader knows that its own shard has lost data if another has applied more than it has sent, or has had acknowledgements for more than it has applied. It then answers every member's call as `unavailable`, with the outcome unknown, and `tollgate status` says why. Operators are still served. A stopped link asks each new leader again, so that it finds out too.

**What is left.** Each new leader answers until it has heard from such a shard. Nothing shows a loss that no link had a part in. And a shard whose terms have leapt is exempt: after an accepted loss it must go on, and its terms do not tell that from a restore.

**Test.** `TestAShardThatALinkShowsToBeOldAnswersNoMember` and `TestAShardThatAcceptedALossAnswersThoughALinkShowsIt` in the simulator. `TestAShardOfOldDisksAnswersNothingWhileTheOthersAreDown` is expected to fail.

**Tried and dropped.** On paper, having a shard that has rebooted wait for every other. One dead shard would then stop the rest after a blackout. And going by the record of acts for an accepted loss: that record comes late, and may be lost, which would stop a shard that an operator had told to go on.

**Cost.** One number in a packet.
