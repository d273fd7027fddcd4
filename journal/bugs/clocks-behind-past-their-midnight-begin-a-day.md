# Clocks that had been behind still began a day, after their own midnight or in two steps

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of [the first fix](clocks-put-right-begin-a-day.md).

**How it showed.** Clocks that were over a day behind passed their midnight, and were put right at a restart. An account spent its limit twice on one date.

**Cause.** That fix was a case for one leap, to the day's own date, before the wrong midnight.

**Fix.** One rule replaced it: no leap from an earlier date counts towards the day's end, unless it passes the day's date.

**Test.** `TestNoLeapFromAnEarlierDateEndsTheDay`.

**Cost.** None of its own.
