# A pause just after an election took the id clock ahead

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of elections.

**How it showed.** A shard came back from an outage, and its new leader was paused at once. The cluster's id clock leapt by the outage, for good. An order that was to be paid once in 90 s was paid again after 84 s.

**Cause.** A leader keeps the id clock's lead over the date through time that no server has counted. It measured that lead from the last stamp, even one that was in doubt. Such a stamp lags, while other servers keep the id clock right, so the lag was counted twice. Leaders whose clocks differed by 200 ms added that much at each election too.

**Fix.** The lead is measured only from a stamp that is not in doubt. A new leader that inherits a doubt takes the latest date that it allows. Less than half a second is never made up. From version 3, [orders and days do not go by the id clock at all](wrong-clock-moves-the-day.md).

**Test.** `TestAStampThatLagsTakesTheIDClockNoFurther` and `TestLeadersWhoseClocksNearlyAgreeDoNotPushTheIDClockAhead`.

**Cost.** If every shard's last stamp before a blackout was in doubt, an id clock that was ahead may lose some of its lead. It still never falls.
