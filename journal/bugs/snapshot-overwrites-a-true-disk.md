# A snapshot overwrote a true disk

**Kind:** lost data. **State:** partly fixed: for every loss that an election followed. **Found by:** the author of [the rule that keeps evidence](../evidence.md), by reading.

**How it showed.** After a false vouch, a shard ran without five confirmed payments until it had compacted its log past them. The one disk that had them then came back. It was sent a snapshot, and the shard served on.

**Cause.** A replica objects to a leader that has another entry at an index which it knows to be committed. A snapshot named only its own last entry, so there was nothing to compare.

**Fix.** Its offer now carries [landmarks](../evidence.md) of the leader's history, and the true disk objects. Old, empty and vouched disks all hold an election, which leaves landmarks just where the loss begins. They last for about 200 further terms.

**Test.** `TestATrueDiskKeepsItsLogThoughTheShardHasLongRunWithoutIt`, `TestALongLossWithNoElectionIsShownByTheSample`, `TestAShortLossWithNoElectionIsKeptWhenASnapshotReplacesIt` and `TestSeedsBeyondTheBudgetOverwriteNoConfirmedEntry`.

**What is left.** A leader that is resumed [beyond the budget](machine-restored-with-its-memory.md) goes on in its term, and only the sample can show that. It may miss a loss of under 256 entries, or of under a sixteenth of those that have followed.
The shard then serves on. The true disk's log goes to `dropped`, but what it had compacted is overwritten. `TestALossWithNoElectionIsShownThoughItFallsBetweenTwoLandmarks` is expected to fail.

**Proof that some such part must be left.** Assume that (1) what a shard keeps of its compacted log does not grow in step with that log; (2) a replica that has merely been away catches up with no operator, on a disk that cannot keep every state which it replaces; and (3) a resumed leader cannot tell that it was resumed.
By (3) a fork may begin at any entry, and the leader notes nothing there. A true disk may end at any entry after it. To tell that disk from one that was merely away, the shard needs a bit for each entry, against (1). So it treats them alike, and by (2) overwrites both.
The proof does not fix the sizes. A denser sample, or more copies, would narrow what is left.

**Cost.** Up to 1,024 positions in the rows and in an offer.
