# A busy shard's fallbacks can lack their log

**Kind:** lost data. **State:** open, as part of [disks-alone-cannot-be-salvaged](disks-alone-cannot-be-salvaged.md). **Found by:** a tester of the fixes, on real processes.

**How it showed.** With `log_megabytes` at its least, and up to 10,000 payments a second, a salvage of disks alone failed in 2 runs of 6.

**Cause.** By reading: a fallback's log is linked only 30 s after its rows, and a shard that logs over a sixteenth of `log_megabytes` meanwhile has dropped its start.

**Fix.** None yet. The log should be held for the newest fallback, as it is for the place of the backups.

**Test.** It has none of its own yet.
