# A repair moves a replica on before it has opened

**Kind:** hang. **State:** fixed. **Found by:** a tester of the core.

**How it showed.** With `repair_after: 1s` and slow disks, a run made 76 repairs. About 60 moved one replica to and fro between two healthy servers, after the faults had ended. It never ran, so its shard stayed short, and the audit was incomplete.
A second run with that seed made 13 repairs and ended well. The first one's logs were not kept, so the cause is from reading the code.

**Cause.** A replica counts as down until its server reports it, which is once the server has followed the edition and opened the folder. So one that took longer to open than `repair_after` was dead on arrival. The server that it had left was then the emptiest, and got it back.

**Fix.** A moved replica that has not been seen to run is not missed for its first minute, while its server is heard. If that server falls silent, or the replica runs and then stops, it is counted as ever.

| Not chosen | Why |
|---|---|
| Never move a replica that has yet to run | A spare with a broken disk would keep it for good |
| A least `repair_after` | It would slow the repair of a dead server too |

**Test.** `TestAMovedReplicaIsGivenTimeToOpen`.

**Cost.** A replica that cannot open on its new server is moved again a minute later than it was.
