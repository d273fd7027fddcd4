# After `max_vote_timeout` was lowered, an older hold could not be captured in parts

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the settings.

**How it showed.** `hold capture` was refused as `too_large`, for a timeout that it had copied from the hold.

**Cause.** The limit was applied to a payment that waits for no vote.

**Fix.** From version 3 it is not applied to a draw that is decided at once. A raise does wait, so both clients fall back to the default timeout.

**Test.** The story `raises`, and `TestARaiseFallsBackToTheDefaultTimeout`.

**Cost.** A rule of version 3.
