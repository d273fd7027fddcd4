# Expiring backups took memory for every backup's list of segments

**Kind:** crash, with a long history. **State:** fixed. **Found by:** a reading of the code.

**How it showed.** In a test, a leader held the name of each of the cluster's segments once for every backup that was kept.

**Cause.** Expiry reads all the shards' backups, and each names all of its shard's history.

**Fix.** It drops other shards' lists as it reads them, and a shard's backups share one list. So a leader holds about what its own next backup needs.

**Test.** `TestExpiryHoldsOnlyOneListOfSegments`.

**Cost.** None.
