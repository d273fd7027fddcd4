# A till could not capture its own hold once its daily limit was lower

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the fixes.

**How it showed.** A till signed a hold of 20.00, and its limit went from 500.00 to 400.00. Its capture was refused as `confined`. So it was after the upgrade alone.

**Cause.** [The check of a late yes](late-yes-passes-a-tills-daily-limit.md) was applied to captures too.

**Fix.** It leaves authorisations out, as the rules promise.

**Test.** `TestATillCapturesItsHoldWhateverItsDailyLimitIsByThen`.

**Cost.** Only a suspension, a limit for each payment or a void stops a till's capture.
