# A replica whose log had been deleted passed for a true disk

**Kind:** lost data (P4, P21). **State:** fixed. **Found by:** a tester of storage.

**How it showed.** Two replicas of a shard with no witnesses lost their `*.log` files. The shard served from its last flush, and a balance of 150.00 was 100.00 again.

**Cause.** Rows that are ahead of their log were taken for a snapshot that had just been installed. The new log had no format nonce, which was taken for a new format, and that cancelled what the sync marker showed.

**Fix.** Only a format or a leader gives a disk rows. So rows whose log has neither a format nor a life are damage, with or without a marker: they are set aside, and the disk counts as lost. Also, the write that brings a log up to its rows no longer raises its serial. That had let a log which lacked just its last record reach its marker.

**Test.** `TestReplicasWhoseLogsWereDeletedCountAsLost`, `TestALogThatLacksItsLastRecordKeepsItsOldSerial`.

**Tried and dropped.** On paper: having `store.Open` call it damage. A salvage opens stores too, and those rows may be all that it has.

**Cost.** None.
