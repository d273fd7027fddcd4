# A leader with far the slowest disk kept the lead, and told nobody an outcome

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [slow-syncs-begin-with-an-election](slow-syncs-begin-with-an-election.md).

**How it showed.** The leader's syncs took 1.7 s, and its followers' 0.6 s. In 30 s no payment was told that it had committed. With all three at 0.6 s, 25 were.

**Cause.** Slow followers bear a leader that is up to three times as slow as they are. And a leader handed over only for speed, which it never did in a slow shard, or to a slow replica.

**Fix.** A leader whose last two syncs each took 0.7 s hands over to the quickest replica, if that is twice as quick. In the same case 24 payments were then told, and the longest wait was 2.9 s.

**Test.** `TestALeaderWhoseDiskIsFarTheSlowestHandsOver`.

**Tried and dropped.** Going by fitness, which rises too slowly: the longest wait was still 13.1 s.

**Cost.** A handover, which stops a slow shard for a few of its syncs.
