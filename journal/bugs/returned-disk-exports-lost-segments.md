# A disk that came back after an accepted loss exported the lost payments

**Kind:** wrong answer (P60). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A shard accepted a loss that gave up segments 5 to 9. A lost disk turned up, and its server set its contents aside and caught up. An export of its history folder wrote 9 segments, and an account's postings added up to 445 more than its balance.

**Cause.** Setting a folder aside moves the log and the rows, and leaves the segments. The replica reads only those that its chain names, but an export of a folder has no chain, and goes by the files' names.

**A first fix.** A replica that starts with segments and no rows leaves a file `UNCHECKED` among them. Once it has caught up, it moves every segment that their chain does not name to `damaged/history`, and then removes that file. An export refuses a folder that has it. [The same check](copier-keeps-lost-segments.md) follows each accepted loss.

**What that left.** A disk on which no server has been started since the loss, or whose server has not yet learnt of it, is still the lost disk. Nothing on it differs from a sound one, and an export asks no server.
The file is also written just after the snapshot that brings the loss is installed, so a process that dies between the two leaves none.

**Tried and dropped.** On paper: moving all the segments with the log. After plain damage they may be the only sound copies. Doing so only for a disk that is known to be of a lost history misses one that was set aside as damaged before the loss was accepted.

**Fix.** No shard accepts a loss any more. [A salvage](../salvage.md) takes all shards back together, as a new cluster. A lost disk is now of another cluster, and its label says so. An export compares that with the cluster's folder. Without that folder, or if the same cluster was restored twice, nothing can tell, which is among the limits.

**Test.** `TestADiskOfAReplacedClusterExportsOnlyOnRequest`.

**Cost.** The whole cluster stops for a recovery, and healthy shards may go back too.
