# A server that cannot write to its bundle forgets a move

**Kind:** lost data (P21). **State:** fixed. It is beyond the budget of faults, but the third release waited. **Found by:** a reader who compared the promises with the third release's.

**How it showed.** The steps of [old-disks-revive-a-moved-seat](old-disks-revive-a-moved-seat.md), with `learnt` mounted read-only, as the third release's unit has it. The move succeeded, and `status` showed nothing. Two old data folders and the returning replica then served without a confirmed payment.

**Cause.** A server that could not save a layout in its bundle logged a warning, and followed it. No file is copied any more, so only the data folders knew of the move.

**Fix.** A move's *keepers* are the servers that have a seat in its shard afterwards. A server's move to another host counts as one of each of its shards.

1. A keeper saves the move in its bundle first. If it cannot, and the bundle's `cluster.yaml` lacks the move too, it neither saves nor follows it. That is a health problem, which names both remedies.
2. Such a server falls out of its shards, so a repair could stop a shard that still served. So before an edition is logged, its keepers are asked to try a write, and one that says no stops it. One that is silent for a second is passed over, since the first rule keeps it safe.
3. A server whose data folder has a move that its bundle has lost, and cannot take again, serves with that health problem. Stopping it would not undo the move.

| Not chosen | Why |
|---|---|
| Refuse to start with a read-only bundle | An upgrade under the third release's unit would stop each server, though no seat had changed |
| Refuse every edition that cannot be saved | A changed setting would cut the server off, and no move could empty a full disk that also has the bundle |
| Show a health problem, and follow all the same | A repair moves a seat while nobody is looking |

**Test.** `TestAServerFollowsNoMoveThatItsBundleCannotKeep`, `TestAMoveIsFollowedOnceTheBundleHasIt` and `TestNoMoveIsLoggedThatAServerSaysItCannotKeep`.

**Cost.** Each move first calls its shard's servers, which takes up to a second if one hangs. That is one more kind of call between servers, and only from version 4. A cluster with read-only bundles and no `from_files` cannot move seats or repair itself until `learnt` is writable.
