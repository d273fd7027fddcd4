# One stalled sync left a healthy shard without a leader for 15 s

**Kind:** hang (Termination). **State:** fixed. **Found by:** a tester of the fix for slow-syncs-endless-elections.

**How it showed.** On a quiet shard, the followers' disks stalled once for 6 s, and the leader restarted meanwhile. The next leader came 15.2 s after the disks were well. One stalled follower was enough if the other was down.

**Cause.** The election timeout follows each replica's last sync, for up to 15 s. With no leader, nobody made another.

**Fix.** A replica whose last sync took 1.2 s or more, and that has neither synced nor heard from a leader for that long, syncs again to time its disk.

**Test.** `TestOneSlowSyncDoesNotHoldUpAnElection`.

**Cost.** A disk that really is that slow makes syncs that carry nothing while its shard has no leader, and a vote may wait behind one.

**Since then,** [three rules](../elections.md) have replaced this fix. Its tests stay.
