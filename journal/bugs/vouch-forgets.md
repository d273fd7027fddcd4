# A truthful vouch let a shard forget committed payments

**Kind:** lost data. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Server 3 rebooted and missed a payment. Machine 1 died, and disk 2 was replaced. The operator vouched for disk 3, which was the true one, and started server 1
on an empty folder, both as the servers advised. The shard resumed, and a cancel of the committed payment answered *aborted*.

**Cause.** One command meant two things. The advice asked whether the disk was its own. The code took the answer to mean that it had everything ever confirmed: it dropped the
recovery point, and overrode the count of lost disks, even of those lost later. It also took a vouch for a disk that the sync marker proved old.

**Fix.** `vouch` now stands in for the sync marker and nothing else, and is refused for a disk that is known to be empty or old. `vouch --accept-loss` is a separate act, recorded as such.
It is refused unless the replica has heard from all the others and the shard is refusing to forget. It covers only the incarnations of that moment, so not a later loss, and the best log leads,
whichever replica was told. The one message that names it says what is lost. No message now suggests an empty folder, or `format`, without its condition.

**Test.** `TestATrueVouchLosesNothing`, `TestADiskThatIsKnownToBeOldCannotBeVouchedFor` and TestAnAcceptedLossDoesNotCoverALaterOne (removed with `--accept-loss`) in the simulator;
`TestNoVouchLetsAShardGoOnWithoutMostOfItsDisks` on real processes; `VOUCHES` and `IGNORE_LOST` in the model.

**Cost.** A flag, a field in `VouchRequest` and in the recorded act, and `client.Server.AcceptLoss`. A shard that has lost most of its disks needs that flag, even if the survivor has everything.
