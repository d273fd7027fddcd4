# A server went on acknowledging after its data folder had gone

**Kind:** durability. **State:** fixed. **Found by:** a tester, as a lead.

**How it showed.** A running server's folder was deleted. Its replicas acknowledged entries until their next flush, some 20 s later, and its witness answered for good. `status` showed no problem.

**Cause.** Writes and syncs succeed on an open file that has no name.

**Fix.** Once a second, a replica looks for its log's folder, and stops if that has gone. Its next start copies the shard again. A witness looks for its file, and writes it again from memory.

**Test.** `TestAReplicaWhoseLogVanishesIsCopiedAgain`, `TestAServerWhoseFolderVanishesFillsItAgain`.

**What it does not cover.** If the log's files are deleted and its folder stays, only the next start notices. The disk then counts as lost.

**Cost.** None. The second before it is noticed counts as part of the disk's loss.
