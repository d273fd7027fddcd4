# A machine that is restored with its memory voted with an old disk

**Kind:** lost data. **State:** partly fixed; the rest cannot be. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L4. A and B commit a payment while C is cut off. B is put back as it was, in the same boot, so its sync marker agrees with its old disk. It carried on as if it had forgotten nothing, even with A beside it.

**Cause.** The only evidence against a disk was on the same machine.

**Fix.** Each Raft message names its sender's count of syncs, and the highest that the sender has had from the receiver, which it saves with its own next sync. A replica that is told of a count beyond its own
knows that its disk is old, and rejoins as lost. A message with a count below one already heard is dropped, and answered so that its sender finds out.
Answers to a rejoin have the count too. So an old disk that comes with a reboot is now usually *known* to be old: it counts as lost, and cannot be vouched for.

**What cannot be fixed.** If B meets only C, which has not heard from it since, the two are in exactly the state of a run in which A died at the moment of the copy. There they are a sound majority, and must go on.
The model has peers that notice all that they could: `ROLL_BACK_MEMORY=true` still loses an entry, and `ROLL_BACK_MEMORY=ALL_HAVE_HEARD` holds. The code notices a little less than the model:
a replica that makes as many syncs as it forgot before it meets a witness passes, and so does one whose witness restarted before saving what it had heard.

**Test.** `TestAPeerShowsUpAMachineThatWentBackWithItsMemory` and `TestAPeerShowsUpAnOldDiskAfterAReboot`. `TestAMachineThatWentBackWithItsMemoryAndMeetsNoWitnessForgetsNothing` is expected to fail.

**Tried and dropped.** On paper: rejoining whenever the wall clock jumps against the monotonic one. A restored machine's clocks go back with it, and are put right only later, if at all; and every clock step would cost what a reboot does.

**Cost.** Two numbers in each Raft message, one in an answer to a rejoin, and one for each replica in each record of the log.
