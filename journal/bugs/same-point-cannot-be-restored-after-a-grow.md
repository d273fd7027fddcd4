# After a grow, emptied servers could not be restored to the same point

**Kind:** a broken promise. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** Every `tollgate restore` failed, with advice that could not be followed.

**Cause.** The cluster file has more shards than the point that it names.

**Fix.** The promise is withdrawn, for grown clusters and all others: there is [one life for each cluster](../one-life.md). `recover --replaces` reaches that point in a new folder.

**Tried and dropped.** Having each replica apply the splits to the point. It was built, and [lost data](regrown-grandchild-is-a-copy-of-its-forebear.md).

**Test.** `TestAGrownClusterGoesBackToItsRestoredPointAsANewOne` and `TestARestoredClusterThatHasGrownIsSentToRecover`.

**Cost.** None.
