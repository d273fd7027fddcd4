# A pause or a slow link was counted twice

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A shard was paused three times for 4 s, with an election after each. An authorisation for 30 s timed out 12 s early. No clock was touched.

**Cause.** A follower's clock was taken as of when its message was read. Late readings made the stamps lag, and the next leader counted the lag as time without a leader. Two clocks that differed by under 250 ms also gained at every other election.

**Fix.** Each reading is bounded by a round trip, and stamps fall behind lease time only when the bounds prove that clocks were set back. A small fall must be made up before a gap counts. [The design](../wall-clocks.md) has the rest.

**Test.** `TestLateReadingsOfClocksMoveNoDeadline` and `TestAClockThatIsALittleAheadGainsNothingByLeadingOften`. The simulator's rule `clocks` now judges every timeout and commit by the world's clock, across elections too.

**Tried and dropped.** On paper: keeping each follower's highest recent offset. A link that is slow from the start of a term has no good reading to keep.

**Cost.** Two more numbers in each Raft message, three in each entry, and four in the coordinator's row.
