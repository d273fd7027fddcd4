# After a second restore, the disks of the first served again

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** Machines booted from the disks of a life that a second restore had given up, and spent money again.

**Cause.** Both lives had one cluster id, so no mark ended the first. A leader compared itself only with its own life in the place.

**Fix.** There is [one life for each cluster](../one-life.md). For those that earlier releases made, a later life in the place counts as entries that the shard lacks.

**Test.** `TestDisksOfAnEarlierLifeDoNotServe`.

**Cost.** None.
