# A cluster that was spread from three machines to six got no witnesses

**Kind:** lost data (P21, P148). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** After `machine add` and `machine spread`, an old disk and a lost one still lost confirmed payments. The advice was to use six hosts.

**Cause.** A shard could have witnesses only from its founding.

**Fix.** `spread --add-witnesses`, which the warning names, gives them to a shard that has none, once there is a second group. They are `witness_moves` from server 0, so no label changes. Every quorum with witnesses is also a majority, so the replicas take them up one by one, as they read the file. One that has done so votes for none that has not, and the witnesses begin, blank, once most have.

**Test.** `TestASpreadGivesWitnessesThoughAReplicaDiesMeanwhile`, `TestAReplicaThatHasNotHeardOfItsWitnessesIsNotElected`, `TestShardsGetWitnessesOnlyIfEveryServerWouldTakeThem`. No model has this change of quorums.

**Tried and dropped.** Having the witnesses wait for all the replicas. If one died just then, the other two needed witnesses that could never begin.

**Cost.** It needs version 3, since earlier releases refuse such a file. Witnesses cannot be taken away, so the cluster cannot go back to three servers.
