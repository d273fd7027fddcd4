# A resumed leader and a witness's lost disk stopped a shard

**Kind:** hang. **State:** partly fixed: unless that leader then dies while it leads. **Found by:** the simulator, in 1 of 150 seeds.

**How it showed.** A leader was resumed from a snapshot of its memory, and gave a follower a longer log than the confirmed one. A witness of the confirmed side lost its disk. The shard then elected nobody. It lost nothing.

**Cause.** A log gave up its side of a fork only if most witnesses' floors were on the other. Here each side had one floor.

**Fix.** The leader knows that it confirmed nothing of its new side, and [disowns it](../sides.md). It saves that knowledge when it steps down. An entry that any replica knows to be committed decides too.

**Test.** `TestAShardGoesOnAfterAResumedLeaderAndAWitnessesLostDisk`, `TestAResumedLeaderThatRestartsAfterSteppingDownStillDisownsItsSide` and `TestACommittedEntryDecidesAForkWhoseLeaderDiedWhileItLed`. The simulator's spoilt disks draw this mix again.

**What is left.** The resumed leader dies within its last second as leader, and no replica has heard that an entry of either side is committed. The shard keeps both sides, and needs a restore. `TestAShardGoesOnThoughNobodyKnowsWhichSideWasConfirmed` is expected to fail.

**Proof that this must be left.** Assume that (1) a leader answers once a majority and two witnesses have an entry, with no further write; (2) a server acts only on its memory, disk and messages; and (3) a wait is better than a loss.
Let the leader give entry X to one follower and witness 1, be resumed, give Y to the other follower and witness 2, and die. Witness 3 then loses its disk. In one run it had X, which was confirmed. In another it had Y, which was.
By (1) every disk and memory that is left is the same in both. By (2) the shard chooses alike in both, and so by (3) it cannot choose. The model's variant `DISOWN_AFTER_A_CRASH` chooses, and loses an entry.

**Cost.** One sync when a leader steps down.
