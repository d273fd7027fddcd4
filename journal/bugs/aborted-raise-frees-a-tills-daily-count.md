# A raise that aborted took its hold out of a till's daily count

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes.

**How it showed.** A till held 450.00 for a payee, and its limit went from 500.00 to 400.00. After a raise had aborted, it paid 400.00 and captured the hold too.

**Cause.** [Counts from a looser limit were given back](lowered-limit-stops-counted-draws.md) for any hold, but a capture counts nothing afresh.

**Fix.** Only a reservation's are given back.

**Test.** `TestAHoldThatCanBeCapturedStaysCountedThoughItsRaiseAborts`. The model had the same mistake.

**Cost.** None.
