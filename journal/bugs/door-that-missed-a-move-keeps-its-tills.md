# A door that had missed a move named no other door

**Kind:** hang. **State:** fixed. **Found by:** a tester of moves.

**How it showed.** A door was down during `machine spread`, and came back with its old cluster file. Its tills were refused for a shard that had moved, though the other door served it.

**Cause.** It heard all the machines that it took for that shard's, so it concluded that the shard had no leader.

**Fix.** After 4 s it also names each door that says it would take terminals. A door says so only when it has missed no shard for 10 s. So the rule does not depend on why the shard is missing.

**Test.** `TestTillsLeaveADoorThatMissedAMoveAndNotOneWhoseShardIsDown`.

**Cost.** None. The door still passes `/doorz`, as any does that serves some shards.
