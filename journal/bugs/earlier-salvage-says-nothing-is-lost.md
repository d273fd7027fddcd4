# A salvage from before the cluster ran again said that nothing was lost

**Kind:** wrong answer, about lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** `recover` was given that salvage at a later disaster, and 20 shipped payments were gone.

**Cause.** The verdict was stored with the salvage.

**Fix.** A report gives [only a time for each shard](../salvage.md#what-is-claimed). A time stays true.

**Test.** `TestASalvageFromBeforeTheClusterRanAgainHasAllThatPrecedesItsTime`.

**Cost.** None.
