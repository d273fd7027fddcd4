# Slow rounds of the log held a great expiry up

Lead L32.

**Kind:** broken promise (Termination). **State:** partly fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** By arithmetic, and in a test of a lone leader: however long a round took, four entries were in flight, each expiring 1,024 payments. So 500,000 that fall due together miss the 5 s if a round takes over 40 ms.

**Cause.** That number was chosen for a leader that is short of processor time, and not for one that waits for distant followers or slow disks.

**Fix.** While anything is overdue, a leader has an entry in flight for each 5 ms of its last round that it did not spend applying, from 4 up to the 16 that any leader may have.
Beyond that its entries take more slices each, and say how many. A leader sends no heartbeat while it applies them, so it times a slice, and keeps what is in flight to a second's work.
With 200 ms added to each direction between three servers on four cores, 300,999 payments that fell due together were over after 4.0 s. Without the extra slices they took 10.0 s. Each was run once.

**Test.** `TestSlowRoundsHaveMoreOverdueEntriesInFlight`, `TestAGreatExpiryEndsInTimeThoughRoundsAreSlow` and `TestSlowRoundsNeverGiveALeaderOverASecondOfExpiries` in `internal/node/leader`.
`TestAFullRoomExpiresInTimeThoughRoundsAreSlow` is expected to fail: with rounds of a second and 7 µs for each payment, 350,000 miss the 5 s.

**Tried and dropped.** Twice as many slices. That run took 4.3 s, since the processors were the limit. More than a second's work would have followers take the leader for dead.
What is left to try is a leader that applies in time slices, as followers do, so that applying overlaps with waiting.
That would help with slow paths, but not with slow disks, since one goroutine both syncs and applies. Heartbeats between entries would lift the limit of a second, and were worked through and not built.
The test's pile would then take two rounds and 2.45 s of applying, during which no other call is answered. A full room of 500,000 would still take 5.5 s.

**Cost.** The rules and the entry's format changed. With slow rounds, other calls wait behind up to a second of expiries.
A vote that comes late is refused meanwhile, and [other members' timeouts take turns](saved-up-deadlines.md) with the pile.
