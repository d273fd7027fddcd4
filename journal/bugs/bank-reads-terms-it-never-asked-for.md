# The example banks read terms that they had not asked for

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for [bank-declines-a-restored-payment](bank-declines-a-restored-payment.md).

**How it showed.** A payment in doubt committed with another digest. Java booked it as aborted, and Python's recovery died.

**Cause.** The fix reads `detail`, and `Status` did not ask for it.

**Fix.** It does.

**Test.** `TestABankBooksACommitThatItHadInDoubtUnderAnotherDigest` in `examples`.

**Cost.** None.
