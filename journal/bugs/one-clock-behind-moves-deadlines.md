# One clock that was behind stretched deadlines, and later voided fresh ones

**Kind:** wrong answer. **State:** partly fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** After an outage of 20 s, two replicas came back, one an hour behind. An authorisation for 15 s was captured after 29 s. One made after the outage timed out after 3 s, once the clock was put right.

**Cause.** The missing replica counted as agreeing with the log, so the outage was not counted. A later leader counted it against every payment.

**Fix.** A clock that is behind the log is not believed. If two clocks disagree and neither is, the leader counts the least, and logs its doubt. The rest is counted when the clocks settle it, against only the payments that were open in the gap. See [the design](../wall-clocks.md).

From version 4 [monotonic clocks measure an outage](../measured-time.md), and witnesses' clocks break a tie. A yes or a draw is refused while its deadline is in doubt.

**What is left.** It takes a blackout that fewer than two voters' machines live through, and wrong clocks on half of the voters that come back. With no witnesses that is one clock of two.
The payment then times out late by up to the clocks' difference, and cannot be captured while that matters. If most of the clocks are wrong alike, they are believed.
Machines that are no voters, such as doors, could break the tie or measure the blackout. None is asked, so that part could be fixed and has not been.

**Why the rest has no fix.** Assume that no other machine is in reach, that servers learn the time only from their machines' clocks and from each other, and that a monotonic clock does not outlast a boot.
In one run a blackout lasts 20 s, and A's clock comes back 15 s behind B's right one. In another it lasts 5 s, and B's is 15 s ahead. The two see the same in both, so they time a payment out at the same moment.
That is 15 s late in the first run, or 15 s early in the second. A late abort can be waited for, and an early one cannot be undone. Wrong clocks that agree look just like a longer or a shorter blackout.

**Test.** `TestOneWrongClockMovesNoDeadlineWhileAReplicaStaysDown`, `TestNoClocksMoveADeadlineAcrossAnOutageThatTwoMachinesLiveThrough`, `TestWitnessesOutvoteOneWrongClockAfterABlackout` and `TestAVoteWaitsWhileTwoClocksDisagreeAboutItsDeadline`.
For blackouts, `TestOneWrongClockMovesNoDeadlineAcrossAnOutage`, with clocks that are ahead and behind, by more and less than the outage, and `TestOneWrongClockMovesNoDeadlineAcrossASecondOutage`. `TestDeadlinesHoldThroughLongOutagesAndAWanderingClock` has the oracle judge random ones. `TestOneWrongClockMovesNoDeadlineAfterABlackoutWhileAReplicaStaysDown` shows what is left, and is expected to fail.

**Tried and dropped.** On paper: taking the later clock. One fast clock would then void every authorisation.

**Cost.** Settling a doubt looks once at every open payment, and moves the `deadline_us` of those that began during it. Until a third clock is heard, nobody can tell which of two is right, so a deadline may be late by what is in doubt. A second outage in that state may not count in full against payments that began after the first, if it is longer than the clocks are apart or the shard has five replicas.

**A second attempt on the proof,** on paper. It holds. The clock of the place of the backups could break a tie of two, where there is a place, and it is not asked.
