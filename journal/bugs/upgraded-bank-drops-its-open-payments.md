# The new example bank dropped a payment that the old one had signed

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [bank-declines-a-restored-payment](bank-declines-a-restored-payment.md).

**How it showed.** The shop was paid, and the bank deleted its doubt and booked nothing.

**Cause.** The old claim held a digest, which was taken for another payment's id.

**Fix.** A claim may hold either.

**Test.** `TestABankBooksACommitThatItHadInDoubtUnderAnotherDigest` in `examples`.

**Cost.** None.
