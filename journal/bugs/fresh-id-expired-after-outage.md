# After a long outage, an idle terminal's new id had expired

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A cluster was down for three windows. Terminals that connected at once, and first paid two windows later, were told `expired`.

**Cause.** A restarted server handed out the id clock of its last entry. The clock leapt at the first new entry, and an idle stream was never told.

**Fix.** A door sends every stream a batch when the id clock leaps or falls. A new leader logs an entry within 100 ms. Both clients already took the time from an empty batch.

**Test.** `TestAnIdleStreamIsToldWhenTheIDClockLeaps` and `TestDoorsGiveTheRightIDTimeFromTheMomentThatTheyRestart`.

**Cost.** One small batch to every stream at each leap.
