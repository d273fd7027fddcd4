# An old disk went on before a lost one had answered

**Kind:** lost data. **State:** fixed. **Found by:** `TestWitnessesThatGoBackWithTheirHostsSpeakForNoDisk`, which failed once in CI.

**How it showed.** Witnesses shared the replicas' hosts. One host booted from an old disk and another on an empty one, and both shards served without what they had confirmed.

**Cause.** From the logs and the code: the empty host's witness answered before its replica. That passed for a blackout from which one machine does not return, and [the doubt](old-disk-then-lost-disk.md) counted only disks that were known to be lost.

**Fix.** A silent replica is awaited while a witness is blank and another is unproven, by [the rule for rejoining](../hidden-quorums.md).

**Test.** `TestASilentReplicaIsAwaitedIfABlankWitnessMayShareItsHost`. The failure was not repeated on real processes.

**Cost.** Such a shard waits for that replica.
