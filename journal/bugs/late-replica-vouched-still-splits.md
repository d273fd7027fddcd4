# A vouch for a late replica still split its shard

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [late-restore-vouched-alone-splits-the-life](late-restore-vouched-alone-splits-the-life.md).

**How it showed.** Two replicas served, and rebooted. The third was formatted late and vouched for alone, as `status` advised. Or it was restored late, and vouched for when it had heard only an empty disk. With all three up, the shard never had a leader again. `status` listed the disks with the payments as the older, and the runbook said to empty the older.

**Cause.** The earlier check knew a new disk by the term that a restore gives it, and counted any answer. So the replica still began a life of its own.

**Fix.** A disk that has joined no life can be vouched for only while it makes a majority with replicas that are not lost, and that have answered in the last two seconds. An older answer may be from before the others began. Until then `status` advises starting them, and no vouch. For disks of several lives, `status` says how much each has logged, and both it and the runbook say to erase none.

**Test.** `TestANewDiskIsNotVouchedForWhileTheOthersMayHaveGoneOn`. `TestNoLifeBeginsUntilAllItsReplicasHaveMet` required a vouch for a formatted disk that had heard nobody, which is this bug. Each of its two replicas now hears the third first, and they still begin two lives and must share one.

**Tried and dropped.** On paper: taking the vouch, and naming the life later. Two such replicas could elect a leader with no life at all.

**Cost.** A new disk cannot be vouched for before another is started. It could not have served before then.
