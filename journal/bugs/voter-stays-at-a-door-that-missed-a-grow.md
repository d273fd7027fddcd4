# A door that had missed a grow kept its voters

**Kind:** hang. **State:** fixed. **Found by:** a tester of growth.

**How it showed.** A door came back with a cluster file that lacked the new shards. It welcomed voters and pollers, and every payment on a new shard that named them timed out.

**Cause.** It refused all calls, but a voter that is never invited makes none. Its hints covered only the shards that it listed.

**Fix.** Such a door says `cut_off` in every batch. Any door that is cut off now tells pollers to leave at once.

**Test.** `TestADoorWhoseFileLacksAShardTellsEachNewListenerThatItIsCutOff`.

**Cost.** None.
