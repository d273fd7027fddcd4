# An export cannot tell that a place lacks its newest segments

**Kind:** suspected wrong answer (P60). **State:** refuted. **Found by:** a tester, by reading.

**What was suspected.** An export of a place that has fallen behind succeeds, without the newest segments.

**Why it is no bug.** That is so, and it cannot be otherwise for a command that does not touch the cluster. Such a place is, byte for byte, the sound place of an earlier time, whose export must succeed.
What it gives is true, and has no hole: each shard's history up to some segment. The next run adds the rest. Each segment goes to every place before the next is begun, so one that is in use lags the others by one upload at most.
A hole is refused, and so is a place that is behind what the folder has already. [The page](../../docs/history.md#querying-history) now says where an export ends.

**Test.** `TestAnExportDuringAnUploadEndsBeforeItAndTheNextGoesOn`, and for a hole `TestARestoredClusterSharesAnArchiveWithTheOneThatItReplaced`.
