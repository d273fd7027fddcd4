# A replica that was restored late, and vouched for alone, split its shard

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [late-restored-replica-passes-for-a-loss](late-restored-replica-passes-for-a-loss.md).

**How it showed.** Two replicas were restored and served. The third was restored and vouched for while both were away. After they had rebooted the shard had no leader, with all three up, until the third was emptied.

**Cause.** Having heard nobody, it began a life of its own, later than the others'.

**Fix.** A disk that is as a restore left it can be vouched for only once it has heard enough replicas to make a majority. It could not serve without them anyway.

**Test.** `TestANewDiskIsNotVouchedForWhileTheOthersMayHaveGoneOn`.

**Tried and dropped.** Nothing.

**Cost.** None.
