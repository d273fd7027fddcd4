# Slow rounds of the log held a great expiry up

Lead L32.

**Kind:** broken promise (Termination). **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** By arithmetic, and in a test of a lone leader: however long a round took, four entries were in flight, each expiring 1,024 payments. So 500,000 that fall due together miss the 5 s if a round takes over 40 ms.

**Cause.** That number was chosen for a leader that is short of processor time, and not for one that waits for distant followers or slow disks.

**Fix.** While anything is overdue, a leader has an entry in flight for each 5 ms of its last round that it did not spend applying, from 4 up to the 16 that any leader may have.
Beyond that its entries take more slices each, and say how many. Other calls wait behind them, so it times a slice, and keeps what is in flight to a second's work.
With 200 ms added to each direction between three servers on four cores, 300,999 payments that fell due together were over after 4.0 s. Without the extra slices they took 10.0 s. Each was run once.

A leader now also applies in time slices, with heartbeats and new entries in between, and [never waits for its disk](../asynchronous-writes.md). So applying overlaps with waiting.
A deadline that passes during a slow round gets entries at once, which take more slices in case a pile is due.

The leader still idled for part of each round, and for most of the second. So an entry that is made on its own brings the work in flight up to the round's length and a tick more, or 1.1 s at most.
A pile then takes one round and its own time to apply, within 0.3 s. Nothing can be quicker, since no entry is applied before it is replicated. With rounds of a second, a full room so needs a processor that takes under 7.4 µs for each payment.

**Test.** `TestSlowRoundsHaveMoreOverdueEntriesInFlight`, `TestAGreatExpiryEndsInTimeThoughRoundsAreSlow` and `TestSlowRoundsNeverGiveALeaderOverASecondOfExpiries` in `internal/node/leader`.
With rounds of a second and 7 µs for each payment, 500,000 are decided in 4.8 s, where they took 5.7 s: `TestAFullRoomExpiresInTimeThoughRoundsAreSlow`. That last step was not timed on real processes.

**Tried and dropped.** Twice as many slices. That run took 4.3 s, since the processors were the limit. And as many slices as fit in the gap since the last entry: a full room took 5.2 s.

**Cost.** The rules and the entry's format changed. With slow rounds, other calls wait behind up to 1.1 s of expiries. In the first such round a slice has yet to be timed, so on a slower processor they wait longer.
A vote that comes late is refused meanwhile, and [other members' timeouts take turns](saved-up-deadlines.md) with the pile.
