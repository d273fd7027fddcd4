# A waiter that died just before its turn cost a whole lease

**Kind:** broken promise (minor). **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L38. Waiters hung up 4 s before a release, and the next live one waited 60 s. The first was granted the minute that it had asked for, and the others were dropped together.

**Cause.** A waiter was granted its turn unless it had been silent for the whole grace period, and a lease was never cut short.

**Fix.** A lease that is granted from the queue is marked as unaccepted, in the replicated state, until its waiter's next `Await`, `Acquire` or `Renew` is logged. Meanwhile every answer promises only its first 6 s.
The leader goes on timing that waiter's silence, and drops it as it does any other. The shard refuses that within the 6 s, or once the lease is accepted. So Exclusion does not rest on what a leader remembers.

**Test.** `TestAWaiterThatDiedJustBeforeItsTurnCostsOnlyAGracePeriod`, `TestALeaseThatIsNeverAcceptedEndsNoSoonerThanAnyoneWasTold` and `TestALeaseThatIsAcceptedLastsItsWholeTime` in `internal/node/leader`.

**Tried and dropped.** Ending a lease whose grant the leader has told to nobody: `Inspect`, `Watch` and `CheckToken` tell of it too, and a new leader cannot know what the last one told.
Letting an unaccepted lease run out after 6 s: a live waiter would lose its turn whenever the leader was paused. Taking a held `Await` as the acceptance: its caller may have been dead for a second.

**Cost.** A hand-over of a lease of over 6 s takes one more call and one more round of the log, so a busy queue moves more slowly. The rules and a claim's row changed. The clients did not.
