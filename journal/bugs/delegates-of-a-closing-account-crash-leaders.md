# A change of a closing account's delegates crashed one leader after another

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [credit-after-a-read-showed-closing](credit-after-a-read-showed-closing.md).

**How it showed.** One shard was down, and an account on another was being closed. A terminal sent `SetDelegates` for it. That shard's leader panicked, and the retry did the same to the next, so the shard lost its majority.

**Cause.** Every answer that shows the account is held, but only three kinds of request were expected when the hold ran out. This fourth was taken for a call about a payment.

**Fix.** The end of a hold goes by what the call is held for, and not by its kind. Any call that was logged ends in doubt.

**Test.** `TestAChangeOfDelegatesThatWaitsForAClosingEndsInDoubt`.

**Cost.** None.
