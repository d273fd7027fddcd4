# A leader that woke from a pause dropped every live waiter

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Twenty waiters kept asking while their leader was frozen for 7 s, and nobody could replace it. On waking it emptied the queue.

**Cause.** Silence was measured in lease time, which runs on while the leader hears nothing.

**Fix.** Silence has a clock of its own, which moves only when an entry is applied, and by at most 0.5 s for each. So a pause, a stalled sync and a lost majority count for almost nothing. After a gap of over 1.5 s, when doors have given calls up and clients must find their way back, everyone gets a new grace period, as after an election.

**Test.** `TestAnOutageIsNotAWaitersSilence` and `TestASlowLeaderStillDropsTheSilent` in `internal/node/leader`, and `TestLiveWaitersKeepTheirPlacesWhileTheLeaderIsPaused` in `client`.

**Cost.** Dead waiters stay longer on a shard that is slow, and [on one that keeps stalling](stalls-keep-dead-waiters.md). No format changed.
