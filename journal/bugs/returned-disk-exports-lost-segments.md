# A disk that came back after an accepted loss exported the lost payments

**Kind:** wrong answer (P60). **State:** partly fixed: all but a folder whose replica has not heard of the loss. **Found by:** a tester of the operator's tools.

**How it showed.** A shard accepted a loss that gave up segments 5 to 9. A lost disk turned up, and its server set its contents aside and caught up. An export of its history folder wrote 9 segments, and an account's postings added up to 445 more than its balance.

**Cause.** Setting a folder aside moves the log and the rows, and leaves the segments. The replica reads only those that its chain names, but an export of a folder has no chain, and goes by the files' names.

**Fix.** A replica that starts with segments and no rows leaves a file `UNCHECKED` among them. Once it has caught up, it moves every segment that their chain does not name to `damaged/history`, and then removes that file. An export refuses a folder that has it. [The same check](copier-keeps-lost-segments.md) follows each accepted loss.

**What is left.** A disk on which no server has been started since the loss, or whose server has not yet learnt of it, is still the lost disk. Nothing on it differs from a sound one, and an export asks no server.
The file is also written just after the snapshot that brings the loss is installed, so a process that dies between the two leaves none.

**Test.** `TestOnlySegmentsOfThePresentHistoryAreInherited`, and in the simulator `TestADiskThatComesBackKeepsNoSegmentOfALostHistory`.
`TestAFolderThatHasNotHeardOfALossExportsNothingThatWasLost` shows what is left, and is expected to fail.

**Tried and dropped.** On paper: moving all the segments with the log. After plain damage they may be the only sound copies. Doing so only for a disk that is known to be of a lost history misses one that was set aside as damaged before the loss was accepted.

**Cost.** A listing of the folder at each start and each snapshot. After plain damage, a segment that is not sealed yet may be moved too, and written again from the log.
