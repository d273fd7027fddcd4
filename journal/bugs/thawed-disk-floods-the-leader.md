# A hung disk that came back flooded the healthy leader

**Kind:** hang. **State:** fixed. **Found by:** freezing a real server's file system.

**How it showed.** A leader's disk hung for four minutes, and another replica took over. When the disk worked again, the new leader's memory went from 66 to 5,772 MiB, and it stood still for over ten seconds.

**Cause.** The hung server answered every heartbeat that had gathered in its inbox. While Raft does not know where a follower's log ends, it meets each such answer with a probe, which is an append of up to 512 KB.

**Fix.** An answer draws a probe only if it was sent after the last one was made. Each answer already echoes the leader's clock, so that takes no new field. The same hang now takes the leader from 71 to 103 MiB.

**Test.** `TestAReplicaThatWakesFromAHangIsNotSentTheLogForEachHeartbeat` in `internal/node/replica`. At first it passed without the fix. A deposed leader now saves, and so acknowledges,
its successor's first append before it reads on, which ends the probing. The flood needs that append to have been lost.

**Tried and dropped.** On paper: one probe in each of the leader's rounds. Answers that come a few at a time would still draw one each round, and a slow link would still be offered ten probes a second.

**Cost.** While a follower is being probed, up to a round trip's worth of its answers do not count towards confirming a read.
