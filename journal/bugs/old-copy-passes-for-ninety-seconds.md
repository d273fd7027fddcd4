# An old copy passed though another shard had seen its server a minute later

**Kind:** wrong answer. **State:** fixed, with [salvage-believes-an-old-copy](salvage-believes-an-old-copy.md). **Found by:** a tester of the fixes, on real processes.

**How it showed.** With no witnesses and no place, a copy that was 65 s old counted towards "Nothing is lost".

**Cause.** A sighting counted only 90 s after the copy's last fallback, and was written every 30 s.

**Fix.** A report gives [only a time for each shard](../salvage.md#what-is-claimed).

**Test.** `TestAnOldCopyHasAllThatPrecedesTheReportedTime`.
