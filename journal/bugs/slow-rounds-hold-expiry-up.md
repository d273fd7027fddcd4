# Slow rounds of the log held a great expiry up

Lead L32.

**Kind:** broken promise (Termination). **State:** partly fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** By arithmetic, and in a test of a lone leader: however long a round took, four entries were in flight, each expiring 1,024 payments. So 500,000 that fall due together miss the 5 s if a round takes over 40 ms.

**Cause.** That number was chosen for a leader that is short of processor time, and not for one that waits for distant followers or slow disks.

**Fix.** While anything is overdue, a leader has an entry in flight for each 5 ms of its last round that it did not spend applying, from 4 up to the 16 that any leader may have.
Beyond that its entries take more slices each, and say how many. Other calls wait behind them, so it times a slice, and keeps what is in flight to a second's work.
With 200 ms added to each direction between three servers on four cores, 300,999 payments that fell due together were over after 4.0 s. Without the extra slices they took 10.0 s. Each was run once.

A leader now also applies in time slices, with heartbeats and new entries in between, and [never waits for its disk](../asynchronous-writes.md). So applying overlaps with waiting.
A deadline that passes during a slow round gets entries at once, which take more slices in case a pile is due.

**Test.** `TestSlowRoundsHaveMoreOverdueEntriesInFlight`, `TestAGreatExpiryEndsInTimeThoughRoundsAreSlow` and `TestSlowRoundsNeverGiveALeaderOverASecondOfExpiries` in `internal/node/leader`.
With rounds of a second and 7 µs for each payment, the 350,000 that one member may have are decided in 4.5 s: `TestOneMembersRoomExpiresInTimeThoughRoundsAreSlow`.
`TestAFullRoomExpiresInTimeThoughRoundsAreSlow` is expected to fail: 500,000 take 5.7 s.

**Tried and dropped.** Twice as many slices. That run took 4.3 s, since the processors were the limit. A full room takes a round and 3.5 s of applying, so it fits only if
nearly all of it is in flight at once. No other call would be answered for that long, so this was not built.

**Cost.** The rules and the entry's format changed. With slow rounds, other calls wait behind up to a second of expiries.
A vote that comes late is refused meanwhile, and [other members' timeouts take turns](saved-up-deadlines.md) with the pile.
