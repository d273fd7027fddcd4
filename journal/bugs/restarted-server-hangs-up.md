# A server that has just restarted can hang up on its callers

**Kind:** availability. **State:** partly fixed. **Found by:** the small `drill failover`, run beside two other drills on four cores.

**How it showed.** The audit after the rolling restart could not read server 5, which had restarted some seconds before: "error reading server preface: EOF". So the drill failed. Nothing differed, and no payment failed. That was one run of ten.

**Likely cause.** That run's logs were not kept. A starved server that has just started can take an old packet's time as current, and then gain 250 ms over a path that is not yet whole.
It takes that for a resumption (`idClock.hear`). Its door then hung up on each caller that it knew, until a sweep had forgotten them, and an audit tries each server once.

With a line added to the log, such false resumptions showed in six runs at once on four cores. All were in the three that had the comparing of layouts turned off, so they do not need that.

**Fix.** The door replaces such a caller at its next connection, and an audit or a backup tries a server twice.

**What is left.** The false alarm, so callers are still hung up on once. Counting no gain until each path has once been whole might end it.

**Test.** `TestACallerFromBeforeAResumptionReturnsWithoutWaitingForASweep` and `TestAServerThatHangsUpOnceIsRead`. None has the false alarm.
