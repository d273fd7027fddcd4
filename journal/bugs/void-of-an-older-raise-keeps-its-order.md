# Voiding a raise from version 2 left its unpaid order a duplicate

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [raised orders](raised-order-is-paid-twice.md), which had made it.

**How it showed.** A hold was raised before the upgrade, and voided after it. Nothing had been captured, and its order could not be paid.

**Cause.** Version 2 kept no note of whether a replaced hold had been captured, so the upgrade took each for captured.

**Fix.** A raise that took over all of its first hold shows that none of that was captured. If the hold is in history, or was a raise itself, a void frees the order only if version 2 had freed it by the upgrade. From version 4, [the payer's postings say](raised-order-is-paid-twice.md).

**Test.** `TestAVoidFreesTheOrderOfARaiseFromVersion2UnlessItsHoldHadPaid`.

**Cost.** One byte in the prepare of a draw, a refund or an order.
