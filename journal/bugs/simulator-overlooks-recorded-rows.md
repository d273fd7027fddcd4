# The simulator left a replica's recorded answers out of its comparison

**Kind:** faulty test. **State:** fixed. **Found by:** a fresh seed, 6000449905500011.

**How it showed.** A restored replica restarted, and its rows were "not those that the log gives". The one row that differed was of the table of recorded answers.

**Cause.** The check took every key below `a` for the store's own, and left it out on the replica's side only. That table is `R`. No seed had written to it until [a dormant shard came to note its ended draws](lost-raise-leaves-its-hold-in-place.md). The replica had the row.

**Fix.** The check compares that table too. Nobody else has read that change.

**Test.** `TestAReplicasRecordedAnswersAreComparedWithTheLogs`.

**Cost.** None.
