# `GetOrder` gave a payment that had freed its order

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** While a hold was voided, about half of the calls gave it as aborted.

**Cause.** The door asked the order's shard and then the coordinator, and the void came between.

**Fix.** If the payment has aborted, the door asks the order's shard again, which [has the abort by then](aborted-order-still-a-duplicate.md).

**Test.** `TestAnOrdersAbortedPaymentIsGivenOnlyIfItStillHasTheOrder`.

**Cost.** One more read for a payment that has aborted.
