# An unborn shard that lost its disks blocked growth for good

**Kind:** hang (P22, P146). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** A `grow` stopped before its split, and the child's three servers came back empty. The child never began again, and `status` advised a restore.

**Cause.** Its witnesses kept its first life, and refused another. Damaged folders were never even formatted again.

**Fix.** While the parent's leader is in reach and has given no word of the birth, the child is only a copy. Its replicas then set their folders aside and format them if the shard refuses to run, and a witness gives up its record once every replica has asked with no life, or one asks in another.

**Test.** `TestAnUnbornShardThatLosesAllItsDisksBeginsAgain`, `TestAWitnessThatMissedAnUnbornShardsNewStartFollowsIt`.

**Tried and dropped.** Waiting only for every replica to ask with no life. Two witnesses are enough to begin again, so on busy cores the third missed that, and `grow` waited for it for ever.
On paper: going by the cluster file alone. A server that has just restarted may not have heard of a birth, and would give up a true record.

**Cost.** None.
