# A voter that comes to think for longer is taken to be behind

**Kind:** other promise (P133). **State:** open. **Found by:** a reader of the manual's limits.

**How it showed.** In a model of one leader, a voter with no queue gradually came to think 6 s longer. 1,311 of 3,815 payments were refused as `voter_behind`.

**Cause.** While its votes grow slower, it looks like a voter whose queue grows. [A lull](../voters-that-are-behind.md) tells them apart, but is made by refusing payments.

**Fix.** None yet. The voter would have to report its queue.

**Test.** `TestAVoterThatComesToThinkSixSecondsLongerIsRefusedNothing`, which is expected to fail.

**Cost.** None.
