# One clock that was behind stretched deadlines, and later voided fresh ones

**Kind:** wrong answer. **State:** partly fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** After an outage of 20 s, two replicas came back, one an hour behind. An authorisation for 15 s was captured after 29 s. One made after the outage timed out after 3 s, once the clock was put right.

**Cause.** The missing replica counted as agreeing with the log, so the outage was not counted. A later leader counted it against every payment.

**Fix.** A clock that is behind the log is not believed. If two clocks disagree and neither is, the leader counts the least, and logs its doubt. The rest is counted when the clocks settle it, against only the payments that were open in the gap. See [the design](../wall-clocks.md).

**Test.** `TestOneWrongClockMovesNoDeadlineAcrossAnOutage`, with clocks that are ahead and behind, by more and less than the outage, and `TestOneWrongClockMovesNoDeadlineAcrossASecondOutage`. `TestDeadlinesHoldThroughLongOutagesAndAWanderingClock` has the oracle judge random ones. `TestOneWrongClockMovesNoDeadlineWhileAReplicaStaysDown` shows what is left, and is expected to fail.

**Tried and dropped.** On paper: taking the later clock. One fast clock would then void every authorisation.

**Cost.** Settling a doubt looks once at every open payment, and moves the `deadline_us` of those that began during it. Until a third clock is heard, nobody can tell which of two is right, so a deadline may be late by what is in doubt. A second outage in that state may not count in full against payments that began after the first, if it is longer than the clocks are apart or the shard has five replicas.
