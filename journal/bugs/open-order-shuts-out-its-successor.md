# A lost order that waited for its voter shut out its successor

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fixes, on real processes.

**How it showed.** Two payments of one reference were sent again after a restore, the second before the first's vote had come. It was `lost` for good.

**Cause.** Lost ids were compared only with an order that had been paid.

**Fix.** From version 3 they are compared with an open one too, if that is from before the restore and neither is a hold.

**Test.** `TestALostOrderFollowsOneThatWaitsForItsVoter` and `TestALostOrderFollowsOneThatWaitsOnItsOwnShard`. A first try passed only the former, and missed a payment that the order's own shard coordinates.

**Cost.** None.
