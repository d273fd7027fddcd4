# A power cut while a log's compaction waits for the next entry

**Kind:** suspected lost data. **State:** refuted. **Found by:** a developer, as a case that nobody had tried.

**What was suspected.** On a slow disk a compaction is put off until the next entry's sync. A power cut in between might leave a log that lacks entries, or cannot be opened.

**Why it is no bug.** Until that entry the compaction is only a number in memory, and no file is removed before the record with the new start has been synced. After a cut the log starts where it did, or where it was to, with every entry since.

**Test.** `TestAPowerCutLosesNoEntryWhileACompactionIsPutOff` in `internal/node/store`, on a simulated disk.
