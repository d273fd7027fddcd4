# A shard served on after its witnesses had shown it a loss

**Kind:** lost data, and wrong answers (P21, P148). **State:** fixed. **Found by:** a tester of storage.

**How it showed.** Three replicas were resumed while their witnesses were paused. When those returned, the shard reported a problem and went on paying. One handover cleared the problem.

**Cause.** The alarm was only in the leader's memory, and its marks replaced the floors.

**Fix.** [The leader logs the loss, and leaves the floors](../evidence.md).

**Test.** `TestAShardStopsOnceItsWitnessesShowALoss` and `TestNoMarkReplacesAFloorThatMayShowALoss`.

**Cost.** None, unless data was lost.
