# A voter that comes to think for longer is taken to be behind

**Kind:** other promise (P133). **State:** open. **Found by:** a reader of the manual's limits.

**How it showed.** In a model of one leader, a voter with no queue gradually came to think 6 s longer. 1,311 of 3,815 payments were refused as `voter_behind`.

**Cause.** While its votes grow slower, it looks like a voter whose queue grows. [A lull](../voters-that-are-behind.md) tells them apart, but is made by refusing payments.

**Fix.** None yet. The voter would have to report its queue.

**Which half of P133 gives.** One half refuses a voter that is behind in time, and the other refuses nothing to one that only thinks. The two voters cast the same votes, so until then the second half gives.
A wrong refusal is certain, prompt and soon over, and the payment can be sent again. A missed queue makes every payment wait out its time to vote, and then abort.

**Test.** `TestAVoterThatComesToThinkSixSecondsLongerIsRefusedNothing`, which is expected to fail.

**Cost.** None.

**It has widened.** Since a swamped voter gets two seconds' work, one that comes to think 1.5 s longer is refused more often, if that is quick or its load then triples. [A second reading](../second-reading.md#what-the-new-rule-for-voters-costs) has the counts. It also found that more payments time out when a voter slows to a fifth in a storm.
