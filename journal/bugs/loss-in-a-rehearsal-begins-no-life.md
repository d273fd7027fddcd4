# A loss that was accepted in a rehearsal began no life

**Kind:** wrong answer (P47). **State:** fixed. **Found by:** a tester of the fix for [accepted-loss-forks-feed-and-export](accepted-loss-forks-feed-and-export.md), by reading.

**How it showed.** In a test of the shard. A rehearsal lost a payment, and the loss was accepted. A cursor from after that payment was honoured, and so skipped a new one. Nor did the shard recall the revocations.

**Cause.** A leap of the term was ignored until the activation, since a restore makes one too. A rehearsal serves, and is never activated.

**Fix.** In a rehearsal, only the first leader's term is put down to the restore.

**Test.** `TestALossThatIsAcceptedInARehearsalBeginsALife`.

**Tried and dropped.** Nothing.

**Cost.** A rule changes. If the disk that is left has no entry at all since the restore, the loss still passes for that restore, as [one that forgets another](accepted-loss-forks-feed-and-export.md) does for the first.
