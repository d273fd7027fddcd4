# A machine that is restored with its memory voted with an old disk

**Kind:** lost data. **State:** partly fixed: for a shard whose witnesses are on other machines. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L4. A and B commit a payment while C is cut off. B is put back as it was, in the same boot, so its sync marker agrees with its old disk. It carried on as if it had forgotten nothing, even with A beside it.

**Cause.** The only evidence against a disk was on the same machine.

**The first fix.** Each Raft message names its sender's count of syncs, and the highest that the sender has had from the receiver. A replica that is told of a count beyond its own knows that its disk is old, and rejoins as lost.
That does not help if B meets only C, which has not heard from it since. The two are in exactly the state of a run in which A died at the moment of the copy. We took that for a proof that no fix is possible.

**The second fix.** It proves only that three servers cannot tell. With [witnesses](../witnesses.md), A and B alone no longer commit: most witnesses must record the entry too. B and C alone no longer elect either, and the witnesses refuse them.
If B was the leader, [sums](../sums.md) keep its new entries apart from the ones that it forgot.

**What is left.** A shard with no witnesses on other machines, and some pairs of faults. [The protocol](../../docs/protocol.md#what-witnesses-cannot-do) lists them. `TestAResumedLeaderWithNoWitnessesForgetsNothing` shows the first, and is expected to fail.

**Proof for three machines.** Assume that (1) any two machines confirm payments while the third is out of reach, however that began; (2) a server acts only on its memory, its disk, its clocks and its messages, and nothing tells it of a resumption that a pause would not; and (3) neither clients nor the place of the backups must be asked first.
Copy B while C is cut off. By (1), A and B confirm a payment. Now cut A off, resume B, and let it meet C. Both have the state and inputs of a run in which B only paused, and A died at the copy. By (1) they go on in that run, so by (2) and (3) they do in this one.

**Test.** `TestAPeerShowsUpAMachineThatWentBackWithItsMemory`, `TestAMachineThatWentBackWithItsMemoryAndMeetsOnlyAnUnawareReplicaForgetsNothing` and `TestAResumedLeaderConfirmsNothingAndItsShardGoesOn`.

**Tried and dropped.** On paper: rejoining whenever the wall clock jumps against the monotonic one. A restored machine's clocks go back with it, and are put right only later, if at all; and every clock step would cost what a reboot does.

**Cost.** A few numbers in each Raft message, and [the wait for a third replica or the witnesses](../witnesses.md#what-it-costs).
