# A leader's death at a birth left a hole in the shipped log

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the backups.

**How it showed.** A child's leader was killed within a second of the split. A disaster before its next backup took every shard back to before the split.

**Cause.** An unborn shard can log no shipment. So the next leader knew of none, and began at the present.

**Fix.** Every leader [goes on from the end of the place's logs](all-disks-go-back.md), which it finds by counting back through its own. A child's replicas keep their logs until a shipment is logged.

**Test.** `TestAChildWhoseLeaderDiesAtItsBirthLeavesNoHoleInItsShippedLog`.

**Cost.** An unborn shard's log may take up to a quarter of `log_megabytes`. If the place had been down for ten minutes before the birth, the new leader takes a backup, as after any long outage.
