# An unborn shard that lost its disks blocked growth for good

**Kind:** hang (P22, P146). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** A `grow` stopped before its split, and the child's three servers came back empty. The child never began again, and `status` advised a restore.

**Cause.** Its witnesses kept its first life, and refused another. Damaged folders were never even formatted again.

**Fix.** While the parent's leader is in reach and has given no word of the birth, the child is only a copy. Its replicas then set their folders aside and format them if the shard refuses to run, and a witness gives up its record once every replica has asked with no life.

**Test.** `TestAnUnbornShardThatLosesAllItsDisksBeginsAgain`.

**Tried and dropped.** On paper: going by the cluster file alone. A server that has just restarted may not have heard of a birth, and would give up a true record.

**Cost.** None.
