# The void of a raised hold gave a till none of its limit back

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A till reserved its whole daily limit. Its office raised the hold and voided it, and the till could spend nothing.

**Cause.** A raise took over only the counts of its own signer and account, and only if they had limits then.

**Fix.** From version 3 counts go with the money: a draw takes its share of every count of its hold, of any spender and any day. A further capture takes the oldest.

**Test.** The story `tills-limits`, `TestACaptureTakesTheOldestOfWhatHasCounted` and `TestRandomBusinessAgreesWithAModel`.

**Tried and dropped.** Keeping an old count beside the one that a lower limit makes afresh. The next raise took the old and stranded the new, as the model showed.

**Cost.** A hold keeps a count for each day on which it was raised.
