# A leader whose disk had stalled waited seconds for a successor that was dead

**Kind:** hang (Termination). **State:** fixed. **Found by:** the simulator's fresh seeds.

**How it showed.** In seed 929348814062 a leader's disk stalled for 2.4 s. Meanwhile it was drained, and a follower lost power. After the stall the leader and
its other follower were sound and in touch, and committed nothing in the 4.4 s that remained of the check.

**Cause.** After the stall the leader read the dead follower's last message, which said that it was willing. It had sent that follower nothing since, so nothing was late, and it handed over.
A leader proposes nothing while it hands over, and gave an attempt its whole election timeout. The stall had raised that to 7.4 s, and since the leader synced nothing more, its disk went on seeming slow.
Any attempt that failed after a stall cost as much, such as one whose order to take over was lost.

**Fix.** A leader calls an attempt off when the successor's server no longer acknowledges its packets, or has had the timeout that its own slowness calls for. The leader's disk no longer lengthens the wait.
Calling off is what Raft did at the timeout, so no safety rests on it. A leader may still choose a dead successor, and then gives up at the next tick.

**Test.** `TestALeaderThatHasStalledSoonGivesUpAHandoverThatFails`. With a dead successor the shard stopped for a further 7.6 s, and now for 23 ms. With a lost order it was 4.5 s, and is 0.42 s.

**Tried and dropped.** Nothing. Refusing only to choose a silent successor would have left one that dies just afterwards, and the lost order.

**Cost.** None measured: `TestHandoversThatFailCostLittle` reports the same stops as before.
