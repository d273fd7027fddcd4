# A salvage kept the longer side of a fork, and said that nothing was lost

**Kind:** wrong answer, and lost data. **State:** fixed. **Found by:** reading the code.

**How it showed.** A leader that is resumed from a snapshot of its memory can write a second history in one term. Given disks of both, a salvage kept the longer log, and listed nothing of the other.

**Cause.** Logs were ordered by term and length, as Raft orders them, and never compared.

**Fix.** Disks are sorted into sides: by their logs' sums, and by whether the better log has what the other knows to be confirmed. The side that goes on from the backup is kept, or else the one that most disks and witnesses are on. Each other side is replayed, whatever it has that the cut lacks goes to later.jsonl, and the shard is said to be in doubt.

**Test.** `TestDisksThatForkedKeepOneSideAndExportTheOther`.

**Cost.** None.
