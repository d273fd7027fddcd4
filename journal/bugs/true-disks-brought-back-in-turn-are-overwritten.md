# True disks that were brought back one at a time were overwritten

**Kind:** lost data (P4, P428). **State:** fixed. **Found by:** a tester of storage.

**How it showed.** Every server ran on an old copy. The operator brought the true disks back in turn, and each had its log replaced.

**Cause.** The commit index was never saved, so to Raft the true entries were a tail that was never committed.

**Fix.** [It is saved, and nothing at or below it is replaced](../evidence.md).

**Test.** `TestATrueDiskKeepsItsLogAndStopsAShardThatLacksIt` and `TestARejoinerKeepsATailThatItDrops`.

**Cost.** One more position in each record of the log.
