# Restored shards used their links before the activation, so restoring one again lost credits

**Kind:** lost data (P2, P5, P39, P110). **State:** fixed. **Found by:** a tester of the fix for restore-misses-a-shard.

**How it showed.** Two shards were restored from a backup that was taken under load. Before the activation, one was emptied and restored again. `activate` succeeded, the accounts held 19999971 of 20000000, and the link was stopped. A shard that a repeated restore had missed could also commit payments with legs on one that awaited its activation.

**Cause.** A shard that awaited its activation refused calls, but sent, applied and acknowledged link messages. So its state moved on from the backup, and `activate` could not tell.

**Fix.** Until it is activated, a shard neither sends nor takes a link's packets. So all that await an activation agree on their links, however often each was restored. A rehearsal is never activated, and uses its links as before.

**Test.** `TestARestoredShardUsesNoLinkUntilItIsActivated`.

**Tried and dropped.** On paper: telling "committed" before the activation for a payment whose credit is still on its way. The payee's shard may be activated first, and would then show a balance without it.

**Cost.** A commit that not every shard had acknowledged in the backup is told only after the activation. Till then its status is `unavailable`.
