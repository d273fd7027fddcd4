# A voter that only thinks had payments refused, after others had ended without it

**Kind:** other promise (P133). **State:** fixed. **Found by:** a tester of the core, on real processes.

**How it showed.** A bank always thought for 4 s, with no queue. For 5 s a second voter declined a shop's payments at once. For 2.3 s afterwards the shop's good payments were refused as `voter_behind`: 117 or 118 in each of three runs.

**Cause.** [The rule of arrears](paused-voter-commits-nothing-in-a-storm.md) took a vote for late if its payment was no longer open, whatever had ended it. A cancel did the same as a no, and so did a voter's own repeats of votes that had counted. No release had that rule.

**Fix.** The leader judges such a vote once it has read the payment. It is late only if the payment aborted without that voter's vote, and its time to vote has passed.

**Test.** `TestVotesThatAreInTimeForEndedPaymentsGetNothingRefused` and `TestRepeatedVotesGetNothingRefused`. `TestVotesAfterTheDeadlinesOfCancelledPaymentsAreLate` keeps the rule for a shop that gives up early.

**Cost.** A late vote counts only when its turn to be read has come, so one that an overloaded leader sheds does not.
