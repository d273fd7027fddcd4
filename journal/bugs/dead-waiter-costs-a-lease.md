# A waiter that dies just before its turn costs a whole lease

**Kind:** broken promise (minor). **State:** open.

**How it showed.** Lead L38. Waiters hung up 4 s before a release, and the next live one waited 60 s. The first was granted the minute that it had asked for, and the others were dropped together.

**Cause.** A waiter is granted its turn unless it has been silent for the whole grace period, and a lease is never cut short.

**Fix.** None yet. A leader could end a lease whose grant it has told to nobody. But `Inspect`, `Watch` and `CheckToken` tell of it too, and a new leader cannot know what the last one told, so a mistake there would break Exclusion. Grants that last only a grace period until they are accepted would be safe, and need a change to the API and both clients.

**Test.** `TestAWaiterThatDiedJustBeforeItsTurnCostsOnlyAGracePeriod` in `internal/node/leader` is expected to fail.

**Cost.** None.
