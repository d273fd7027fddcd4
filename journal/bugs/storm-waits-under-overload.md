# The storm waited for what an overload rules out

**Kind:** a faulty test. **State:** fixed. **Found by:** CI.

**How it showed.** Under the race detector, the drill `storm` waited two minutes for a follower at the end of its second load.
That follower had [a real bug](watched-replica-never-catches-up.md). But the wait could have failed without it.

**Cause.** The drill's searches for the cluster's capacity offer all that it can take, or more: up to 1.7 times the first estimate, until they are stopped.
They were stopped only after a moment at which every replica was up to date. A shard goes as fast as its quickest majority can, and does not wait for its third replica.
So if that one has less processor time, it falls behind for as long as the overload lasts, and rightly says "catching up". Nothing promises otherwise.
Each server of this drill is kept to one core, so one neighbour on that core is enough. With the real bug fixed and two busy loops on its core, against one on each of the others', a follower fell 91 entries behind.

**Fix.** While such a load lasts, every server must answer and every shard must commit, as before. Then the load is stopped, and every replica must be up to date, and every shard commit again.
Each wait has the same two minutes, and the rates, lengths and seed are the same. After the two storms themselves, whose loads fall to a quarter of the best rate, the replicas must still catch up under load.

Two other things depended on the machine's speed:

| What | It depended on | Now |
|---|---|---|
| `.ci/run race_drills` | Which eight drills ran together. Five of them take all the processor time that they can get, and starve their neighbours and each other. [`impatient` had failed that way](tests-that-race-in-the-drills.md), and `dead-waiters` took 65 s of its 120 to fill its queue | Those five run first, with eight cores each. The rest follow, with nearly five each |
| The drill `backup-restore` | Every shard sealing a segment within 5 s. It was not seen to fail | After those 5 s it waits until each has. Its audit must still show them all |

**Test.** The drills. Under the detector, `storm` passed with two and with three busy loops on one server's core. Before the two fixes, with two, it had waited for that server until it was stopped.
The whole step passed on 12 cores with the schedule meant for 20, in 738 s. Without the detector, all 26 drills passed at once on 12 cores.

**Tried and dropped.** Nothing.

**Cost.** No drill now asks that the slowest replica keep up with a shard that is overloaded. CI's step takes longer, since its second part waits for `hostile`, which took 276 s.
