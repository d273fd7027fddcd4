# At the upgrade, an older raise took the order of a payment that had committed

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [raised orders](raised-order-is-paid-twice.md), which had made it.

**How it showed.** A bill had been paid once under a raise's reference. After the upgrade, `GetOrder` gave the raise.

**Cause.** The raise took over any paid order that would end sooner than its own.

**Fix.** It takes only an order that is free, or that its own first hold has.

**Test.** `TestARaiseFromVersion2TakesNoOrderThatAnotherPaymentHasPaid`.

**Cost.** After two raises whose holds are in history, an order that is still running stays as version 2 left it.
