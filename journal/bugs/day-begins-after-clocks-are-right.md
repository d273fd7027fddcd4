# A day that wrong clocks had begun ended at their midnight

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes.

**How it showed.** A shard restarted with its clocks over a day ahead, and they were put right. Daily limits were reset at 09:43 UTC.

**Cause.** Any other date let a day end, even an earlier one. After a long day, each next one also began five seconds early.

**Fix.** If the date has fallen back, the day lasts until that date's midnight too. No day begins in the last seconds before a midnight.

**Test.** `TestADayThatWrongClocksBeganEndsAtTheTrueMidnight` and `TestALongDayEndsNoSoonerThanMidnight`.

**Tried and dropped.** On paper: giving the day the earlier date and its end. Clocks that were behind for a moment would then end a day early.

**Cost.** Two numbers in the calendar's row.
