# A shard whose majority synced slowly held endless elections

**Kind:** hang (Termination). **State:** partly fixed; the rest is [slow-election-misses-the-deadline](slow-election-misses-the-deadline.md). **Found by:** testers, in the first search for bugs.

**How it showed.** With syncs of 0.5 s or more on most replicas, or round trips of 0.4 s, leaders came and went, and overdue payments stayed open for a minute.

**Cause.** The election timeout was a fixed 400 ms, and Raft's messages are answered by the goroutine that waits for the disk. So slow followers looked dead to their leader, and slow voters to a candidate.

**Fix.** Each header says how long its sender's replica has lately taken over a round of work, the one under way included, or over its last sync if that was longer. The door's side sends that, so it gets out during a sync.
A replica adds the last round trip, takes the slowest of the quickest majority that is alive, and waits three times that and a heartbeat, from 400 ms up to 15 s.
That timeout governs the leader's check of its majority, a follower's loyalty, campaigns, turns and handovers. One slow replica does not change it, so a slow leader is replaced as soon as before.
A leader does not hand over merely for speed while the timeout is 2 s or more.

**Test.** `TestAShardWhoseMajoritySyncsSlowlyStillDecides`. A quarter of the seeds with replicas also have a lasting spell of slow syncs or round trips: see `load.crawl`.

**Tried and dropped.** Doubling the timeout after each failed term was considered and not built: each lesson would cost an election, made of the same slow syncs.
The first version forgot a slow sync after 2 s, and let the timeout fall at once. Fresh seeds showed that a shard without a leader then seemed quick, and that its replicas all campaigned together.

**Cost.** A header has one more number. While a majority is slow, and for a few seconds after its next quick sync, a leader that is stuck or idle is replaced later.
No timeout makes slow hardware quick: an entry takes up to two syncs and an election three more, so the 5 s are missed if syncs take 2.5 s, or if a leader is also lost while they take over about a second.

**Since then,** [three rules](../elections.md) have replaced this fix. Its tests stay.
