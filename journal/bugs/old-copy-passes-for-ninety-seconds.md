# An old copy passed though another shard had seen its server a minute later

**Kind:** wrong answer. **State:** open, as part of [salvage-believes-an-old-copy](salvage-believes-an-old-copy.md). **Found by:** a tester of the fixes, on real processes.

**How it showed.** With no witnesses and no place, a copy that was 65 s old counted towards "Nothing is lost".

**Cause.** A sighting counts only 90 s after the copy's last fallback, and is written every 30 s.

**Fix.** None. A shorter allowance would doubt true disks whose syncs were slow, and would only narrow the window.

**Test.** `TestACopyThatNoSurvivorCanShowUpProvesNothing`, which is expected to fail.
