# A clock that was a little ahead shortened deadlines when its server took the lead

**Kind:** broken promise. **State:** fixed. **Found by:** a tester, by reading.

**How it showed.** In the simulator, the lead went to a replica whose clock was 240 ms ahead. A payment with a timeout of 10 s timed out after 9.77 s. [The protocol](../../docs/protocol.md) says that one wrong clock moves no deadline.

**Cause.** A leader uses its own clock while that is within 250 ms of the median, so the difference counted as time without a leader. A clock that was a little behind did the same when its server gave up the lead.

**Fix.** These errors [do not add up](deadlines-gain-time-at-elections.md) over elections: only those of the first stamp and the last remain. A new leader logs the most that they can come to,
which is 250 ms and whatever its own stamp is ahead of the earliest that the time can be. A payment whose time began under an earlier leader times out that much after its deadline, but no later than when it has had its whole time in lease time, which no wall clock measures.
The deadline itself does not move, so it gets that allowance once, however many elections follow. A shard of one replica has one clock, and no allowance.

**Test.** `TestAClockThatIsALittleAheadShortensNoDeadline`, and `TestClocksThatAreALittleWrongNeitherShortenNorStretchADeadline`, with 1 and 41 changes of leader.
The simulator's rule `clocks` allowed a timeout to be 250 ms early across leaders, and now allows nothing.

**Tried and dropped.** The allowance as a constant of the shard's rules: it also delayed timeouts where clocks are exact, as in scripts.
The whole allowance after any election, however short: 6 of 25 seeds failed, since a payment then committed when lease time alone showed that its deadline had passed.
On paper: stamping with the median alone. Its readings come late by varying times, so [stamps would wobble](../wall-clocks.md). Counting 250 ms less of each gap would lengthen every deadline at every election.

**Cost.** A payment that is open at an election times out later, and can take a vote or a capture until then. The allowance is at most 500 ms, and timeouts came 17 to 506 ms after the deadline in that test. This comes out of the 5 s.
Another payment's timeout may wait behind it for as long. One more number in each entry and each open payment, and three in the coordinator's row, so both layouts were raised.
