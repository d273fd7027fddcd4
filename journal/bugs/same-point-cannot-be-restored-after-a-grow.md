# After a grow, emptied servers could not be restored to the same point

**Kind:** a broken promise. **State:** open. **Found by:** a tester of the restores, on real processes.

**How it showed.** Every `tollgate restore` failed, with advice that could not be followed.

**Cause.** The cluster file has more shards than the point that it names.

**Fix.** The error and the guide say that such a cluster needs `recover --replaces`, which restores that point into a new folder. The shorter way still does not work after a `grow`.

**Test.** `TestARestoredClusterThatHasGrownIsSentToRecover`.

**Tried and dropped.** Having each replica apply the splits to the point. It was built, and [lost data](regrown-grandchild-is-a-copy-of-its-forebear.md).

**Cost.** None.
