# A hold that had never paid a fee was raised without one

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes for holds.

**How it showed.** A hold with no fee was captured in part, and raised. Operators then required a fee. A second raise paid none, and was authorised.

**Cause.** [A raise kept how much of its debit was prepaid](fee-bars-a-raise-after-a-capture.md), and not with what. Any capture set that, and it then passed for proof that the fee was met.

**Fix.** A raise keeps what its holds' captures have debited, and credited to each account. It meets a fee by itself, or else together with those, as one payment.

**Test.** `TestASecondRaiseOwesAFeeThatNoCaptureHasPaid`.

**Cost.** A short list in a raise's row.
