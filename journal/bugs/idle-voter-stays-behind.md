# A voter that had lost its queue was refused every payment until its old invitations timed out

**Kind:** hang. **State:** fixed. **Found by:** a tester of the voters.

**How it showed.** An overloaded gateway's database failed for a second. It was then sound and idle, and all its payments were refused as `voter_behind` for the 41 s that remained.

**Cause.** Only a vote had a voter judged again. Its open invitations counted as queued work, so it was sent nothing to vote on.

**Fix.** A voter that is behind and silent is given one payment every 1.5 s. If it votes on that before any other, it has no queue, and is judged afresh.

**Test.** `TestAVoterThatHasLostItsQueueIsBehindNoLonger`.

**Tried and dropped.** Forgetting that a voter is behind after 2 s of silence. One that several shards share is often silent for so long on each, and its queue then grew to 48 s.

**Cost.** In the test of eight shards that give one voter 1.7 times what it can do, its longest queue rose from 6.1 to 7.5 s. None timed out.
