# An audit gave up on a replica that was catching up

**Kind:** other promise. **State:** fixed for a replica that follows the log. **Found by:** the hostile drill, once, on a crowded machine.

**How it showed.** The audit failed with "server 1 does not hold cut 7". It was not repeated, so a lag is only the likeliest cause.

**Cause.** A server waited five seconds for its replica to reach a cut, however well that was going.

**Fix.** It waits for as long as the replica applies entries, up to a minute.

**Test.** `TestACutIsAwaitedForAsLongAsItsReplicaCatchesUp`.

**What is left.** A replica that stands still for five seconds, restarts, or passes the cut in a snapshot is still reported as unchecked.

**Cost.** A backup may wait that long before it turns to another replica.
