# A rebuilt replica that led left a hole in the shipped log

**Kind:** other promise. **State:** open. **Found by:** a reading of the code, and then on real processes.

**How it showed.** While the place was away for half a minute, a replica was filled from a snapshot, and was handed the lead. A later `--until` for a time in that outage went back to its start. The report gave the true point, the payments were listed, and the newest point lacked nothing.

**Cause.** Only the leader ships. This one lacked entries that the others had kept for the place, so it took a new backup.

**Fix.** None yet. Such a leader would have to hand over to a replica that has them, without passing the lead round for ever when none does.

**Test.** `TestAShortOutageOfThePlaceLeavesNoHoleThoughAReplicaIsRebuilt`, which is expected to fail.
