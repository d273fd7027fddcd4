# An audit gave up on a replica that was catching up

**Kind:** other promise. **State:** fixed. **Found by:** the hostile drill, once, on a crowded machine.

**How it showed.** The audit failed with "server 1 does not hold cut 7". It was not repeated, so a lag is only the likeliest cause.

**Cause.** A server waited five seconds for its replica to reach a cut, however well that was going.

**Fix.** It waits for as long as the replica applies entries, up to a minute. If a replica still lacks the cut, as after a stall, a restart or a snapshot, the audit takes a new one, twice at most. One that is down when it is asked, even briefly, or stays stuck, is reported as unchecked, as the command's help says.

**Test.** `TestACutIsAwaitedForAsLongAsItsReplicaCatchesUp` and `TestAnAuditOutlastsAReplicaThatPassesItsCutInASnapshot`.

**Cost.** A backup may wait that long before it turns to another replica, and an audit may run three times.
