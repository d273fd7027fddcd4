# The outside checker took a withdrawn waiter for one that had been dropped

**Kind:** a test that was wrong. **State:** fixed. **Found by:** a tester of the leases.

**How it showed.** With seed 313, P14 was called broken once in 576: an `Await` was answered `not_waiting` 65 ms after it was sent. The tester traced it to the waiter's own withdrawal. The record was not kept.

**Cause.** The checker counted only withdrawals that were recorded before the `Await`. One that is sent later can arrive first.

**Fix.** It counts a withdrawal of that ticket, by that terminal, that was sent before the answer came. One that was sent later excuses nothing.

**Test.** `TestAWithdrawalExplainsNotWaitingOnlyIfItWasSentBeforeTheAnswer`.

**Cost.** None.
