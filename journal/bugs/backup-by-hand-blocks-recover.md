# A backup by hand, with a key of its own, blocked earlier points

**Kind:** a sound point that could not be restored. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** `recover --until` failed with the cluster's key. With both keys it stored the point under the other one, so no server could read it.

**Cause.** A shard's newest backup was taken for the cluster's own.

**Fix.** A backup by hand that the keys do not open is left out, with a note if it has more than the logs. If only it has the point, the command names it and its keys. A stored point has the keys of the newest backup that the cluster took itself.

**Test.** `TestABackupByHandWithAnotherKeyBlocksNoEarlierPoint`.

**Cost.** None.
