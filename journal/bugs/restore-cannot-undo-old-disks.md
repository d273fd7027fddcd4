# After a cluster had run on old disks, no restore brought back what its logs had

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** `recover --until` chose a point of the forgotten history, and `restore` then failed. Without `--until`, the forgotten payments were not listed, and with `--disk` nothing was said to be lost.

**Cause.** A server took the newest backup with few enough entries, which was of the other history. A salvage looked only at each shard's newest backup.

**Fix.** `replay.Trail` finds the way back from a point to a backup, through logs that really have it. A salvage follows every end of the logs. One from which the shard went back is [a side of a fork](salvage-keeps-the-longer-fork.md), as is a disk whose confirmed entries the logs deny.

**Test.** `TestEitherHistoryInAPlaceCanBeRestoredAndTheOtherIsExported` and `TestLogsOfTwoHistoriesAreNotJoined`.

**Cost.** A salvage lists a day of logs before the backup that it starts from. An older fork is not reported, though `--until` can still restore it.
