# A leader that was resumed from a snapshot made two entries with one index

**Kind:** lost data. **State:** fixed. **Found by:** a review of the design.

**How it showed.** A leader confirms an entry, and its machine is then put back, with its memory, to just before that. It still leads, and makes another entry with the same term and index.
Its followers take that for the one they have, and acknowledge it. The leader applies an entry that no other replica has, with every peer up. It ends as sound even if it is found out and rejoins.
The model and the simulator both missed it, because both made a resumed leader step down.

**Cause.** Raft identifies an entry by its term and index, and never compares contents.

**Fix.** [Every position has a running sum](../sums.md). Appends, acknowledgements, heartbeats, votes and snapshots name theirs, and are compared before Raft sees them.
A resumed leader and a follower that never saw the entry are still a majority. Only witnesses stop those two.

**Test.** `TestAResumedLeaderLosesNoEntry` in `internal/node/replica` resumes it at once, after ten seconds, and so that it outruns its old count of syncs. The other rules have their tests beside it.

**Cost.** One hash for each entry, on the leader. About ten bytes for each entry, on the disk and on the wire, and about thirty in each Raft message.
