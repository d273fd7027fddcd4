# A leader with far the slowest disk kept the lead, and told nobody an outcome

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [slow-syncs-begin-with-an-election](slow-syncs-begin-with-an-election.md).

**How it showed.** The leader's syncs took 1.7 s, and its followers' 0.6 s. In 30 s no payment was told that it had committed. With all three at 0.6 s, 25 were.

**Cause.** Slow followers bear a leader that is up to three times as slow as they are. And a leader handed over only for speed, which it never did in a slow shard, or to a slow replica.

**Fix.** A leader whose syncs have each taken 0.7 s, for 5 s in all, hands over to the quickest replica, if that is twice as quick. In the same case 22 payments were then told, and the longest wait was 5.2 s.

**Test.** `TestALeaderWhoseDiskIsFarTheSlowestHandsOver`, and `TestALeaderWhoseDiskIsBrieflyTheSlowestStays`. `TestALeaderWhoseSlowSyncsVaryHandsOver` is for a version that began its 5 s again at each much slower sync.

**Tried and dropped.** Going by fitness, which rises too slowly: the longest wait was still 13.1 s. And going by the last two syncs. A tester varied every disk between 50 and 900 ms: there were 5 to 8 handovers in 70 s, and the longest wait rose from 3 s to as much as 10. With the 5 s, three such runs had two handovers each, and no wait over 3 s.

**Cost.** A handover, which stops a slow shard for a few of its syncs.

**Since then,** [three rules](../elections.md) have replaced this fix. Its tests stay.
