# A busy shard's fallbacks can lack their log

**Kind:** lost data. **State:** partly fixed; the rest is part of [disks-alone-cannot-be-salvaged](disks-alone-cannot-be-salvaged.md). **Found by:** a tester of the fixes, on real processes.

**How it showed.** With `log_megabytes` at its least, and up to 10,000 payments a second, a salvage of disks alone failed in 2 runs of 6.

**Cause.** By reading: a fallback's log is linked only 30 s after its rows, and a shard that logs over a sixteenth of `log_megabytes` meanwhile has dropped its start.

**Fix.** The log is held for the newest fallback, up to a quarter of `log_megabytes`, as it is for the place of the backups. Once half of that is used, the entries are linked at once and the hold moves on. A shard that logs an eighth of `log_megabytes` within a second may still drop its start.

**Test.** `TestTheLogIsHeldForTheNewestFallbackWithinItsBound` and `TestABusyLogNeedNotBeHeldUntilItsFallbackEnds`. The run that showed the bug has not been repeated.

**Cost.** A busy shard's log may be four times as long, and a start reads all of it. That was not timed.
