# A voter that had lost its queue was refused every payment until its old invitations timed out

**Kind:** hang. **State:** fixed. **Found by:** a tester of the voters.

**How it showed.** An overloaded gateway's database failed for a second. It was then sound and idle, and all its payments were refused as `voter_behind` for the 41 s that remained.

**Cause.** Only a vote had a voter judged again. Its open invitations counted as queued work, so it was sent nothing to vote on.

**Fix.** A leader forgets that a voter is behind once it has cast no vote for 2 s.

**Test.** `TestAVoterThatHasLostItsQueueIsBehindNoLonger`.

**Cost.** A voter that pauses for so long while it is behind is judged afresh, from the lag that it then has.
