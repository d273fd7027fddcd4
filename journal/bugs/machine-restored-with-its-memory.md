# A machine that is restored with its memory voted with an old disk

**Kind:** lost data. **State:** partly fixed: for a shard whose witnesses are on other machines. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L4. A and B commit a payment while C is cut off. B is put back as it was, in the same boot, so its sync marker agrees with its old disk. It carried on as if it had forgotten nothing, even with A beside it.

**Cause.** The only evidence against a disk was on the same machine.

**The first fix.** Each Raft message names its sender's count of syncs, and the highest that the sender has had from the receiver. A replica that is told of a count beyond its own knows that its disk is old, and rejoins as lost.
That does not help if B meets only C, which has not heard from it since. The two are in exactly the state of a run in which A died at the moment of the copy. We took that for a proof that no fix is possible.

**The second fix.** It proves only that three servers cannot tell. With [witnesses](../witnesses.md), A and B alone no longer commit: most witnesses must record the entry too. B and C alone no longer elect either, and the witnesses refuse them.
If B was the leader, [sums](../sums.md) keep its new entries apart from the ones that it forgot.

**The third fix.** A rejoin or an election now [suspects any one voter](../hidden-quorums.md), so a resumed machine loses nothing beside lost disks or a blank witness. Beyond that, [a true disk that returns stops the shard](../evidence.md).

**What is left.** A shard with no witnesses on other machines. With them: a resumed machine together with another that is resumed or old, as when a whole site is, or with the loss of most witnesses' disks. `TestAResumedLeaderWithNoWitnessesForgetsNothing` shows the first, and is expected to fail.

**Proof for three machines.** Assume that (1) any two machines confirm payments while the third is out of reach, however that began; (2) a server acts only on its memory, its disk, its clocks and its messages, and nothing tells it of a resumption that a pause would not; and (3) neither clients nor the place of the backups must be asked first.
Copy B while C is cut off. By (1), A and B confirm a payment. Now cut A off, resume B, and let it meet C. Both have the state and inputs of a run in which B only paused, and A died at the copy. By (1) they go on in that run, so by (2) and (3) they do in this one.

**Proof for a pair.** Assume (2) and (3), and that a shard goes on while one replica and one witness are down, even if one other voter has rebooted. That last is our own promise, and two resumed machines do not need it. Let two replicas and two witnesses confirm a payment.
Cut one of each off. Put the other two back: one with its memory, and one with or without it. The four in reach hold what they would if the first two had died at the copy. They go on in that run, and so in this one.
Likewise if both witnesses lose their disks instead, since a majority must go on with new witnesses.

**Test.** `TestAPeerShowsUpAMachineThatWentBackWithItsMemory`, `TestAMachineThatWentBackWithItsMemoryAndMeetsOnlyAnUnawareReplicaForgetsNothing` and `TestAResumedLeaderConfirmsNothingAndItsShardGoesOn`.

**Tried and dropped.** On paper: rejoining whenever the wall clock jumps against the monotonic one. A restored machine's clocks go back with it, and are put right only later, if at all; and every clock step would cost what a reboot does.

**Cost.** A few numbers in each Raft message, and [the wait for a third replica or the witnesses](../witnesses.md#what-it-costs).

**A second attempt on the proof,** on paper. Both proofs hold. A hypervisor's count of resumptions would escape assumption (2), where there is one, and no server reads it.
The last case, of two witnesses' lost disks, rests on a choice alone. An election could wait while a replica is silent and most witnesses are blank, as a rejoin does. That mix would then need a vouch, where the simulator demands that it go on, so it has not been changed.
