# Slow rounds of the log held a great expiry up

Lead L32.

**Kind:** broken promise (Termination). **State:** partly fixed.

**How it showed.** By arithmetic, and in a test of a lone leader: however long a round took, four entries were in flight, each expiring 1,024 payments. So 500,000 that fall due together miss the 5 s if a round takes over 40 ms.

**Cause.** That number was chosen for a leader that is short of processor time, and not for one that waits for distant followers or slow disks.

**Fix.** While anything is overdue, a leader has an entry in flight for each 5 ms of its last round that it did not spend applying, from 4 up to the 16 that any leader may have.

**Test.** `TestSlowRoundsHaveMoreOverdueEntriesInFlight`. `TestAGreatExpiryEndsInTimeThoughRoundsAreSlow` is expected to fail: with rounds of a second, 53,440 of 120,000 are still open after 5 s.

**Cost.** With slow rounds, other calls wait behind more expiries. By the same arithmetic, 500,000 still miss the 5 s if a round takes over 160 ms, applying included.
A vote that comes late is refused meanwhile, and [other members' timeouts take turns](saved-up-deadlines.md) with the pile.
