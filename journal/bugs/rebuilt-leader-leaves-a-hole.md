# A rebuilt replica that led left a hole in the shipped log

**Kind:** other promise. **State:** fixed. **Found by:** a reading of the code, and then on real processes.

**How it showed.** While the place was away for half a minute, a replica was filled from a snapshot, and was handed the lead. A later `--until` for a time in that outage went back to its start. The report gave the true point, the payments were listed, and the newest point lacked nothing.

**Cause.** Only the leader ships. This one lacked entries that the others had kept for the place, so it took a new backup.

**Fix.** Once the place answers, a new leader that lacks what comes next tries for five seconds to hand over, and only then skips. Each replica does so once for each hole, so the lead cannot circle if none has the entries.
It does not know who has them, so the lead goes to the next in a ring.

**Test.** `TestAShortOutageOfThePlaceLeavesNoHoleThoughAReplicaIsRebuilt`.

**Cost.** After an outage too long for any log, up to one handover by each replica.

**A fault of the fix.** At first a leader handed over as soon as it led. With round trips of 0.97 s, three did so in turn, and a decision missed its 5 s. Each now first decides what fell due, as a drained leader does. `TestSeedsThatOnceFailed` has the seed.
