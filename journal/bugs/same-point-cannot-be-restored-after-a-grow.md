# After a grow, emptied servers could not be restored to the same point

**Kind:** a broken promise. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** Every `tollgate restore` failed, with advice that could not be followed.

**Cause.** The cluster file has more shards than the point that it names.

**Fix.** Each replica loads its forebear's part of the point, and applies the splits since, as a salvage does for a cut that falls within a split. A server with an old bundle would apply too few, so the activation first asks each replica for its count of shards.

**Test.** `TestTheServersOfAGrownClusterCanBeRestoredAgain` and `TestAServerRestoredWithABundleFromBeforeAGrowStopsTheActivation`.

**Tried and dropped.** An audit before that activation. A restored shard takes no cut until it is activated.

**Cost.** Such a restore writes each replica twice, and its activation needs every server up.
