# A clock that is a little ahead shortens deadlines when its server takes the lead

**Kind:** broken promise. **State:** open. **Found by:** a tester, by reading.

**How it showed.** In the simulator, the lead went to a replica whose clock was 240 ms ahead. A payment with a timeout of 10 s timed out after 9.77 s. [The protocol](../../docs/protocol.md) says that one wrong clock moves no deadline.

**Cause.** A leader uses its own clock while that is within 250 ms of the median, so the difference counts as time without a leader. It [does not add up](deadlines-gain-time-at-elections.md) over elections. The simulator's rule `clocks` allows 250 ms.

**Fix.** None yet.

**Test.** `TestAClockThatIsALittleAheadShortensNoDeadline` is expected to fail.

**Tried and dropped.** On paper: stamping with the median alone. Its readings come late by varying times, so [stamps would wobble](../wall-clocks.md). Counting 250 ms less of each gap would lengthen every deadline at every election.
