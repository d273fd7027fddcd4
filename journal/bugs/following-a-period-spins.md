# Following a period's cursor spun at its end

**Kind:** wasted work. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `Feed` with `wait` answered at once when a period had been read to its end. `Follow`, `follow` and `account feed --follow` ask again at once, as the API tells them to.

**Cause.** The door ignored `wait` for a period's cursor, since nothing more can come. The API says that it waits about a second.

**Fix.** At the end of a period, such a call gets its empty page after a second.

**Test.** `TestAFollowerAtTheEndOfAPeriodIsKeptWaiting`.

**Tried and dropped.** On paper: refusing it. That would break a caller that reads a period with `wait` until there is no `more`.

**Cost.** That caller waits a second for a period that is empty.
