# One slow sync on a follower kept a hung leader for 15 s

**Kind:** hang (Termination). **State:** fixed. **Found by:** a tester of the fix for slow-syncs-endless-elections.

**How it showed.** The leader's disk hung for good, and one follower's, or both, stopped for 5 s at the same moment. A payment that fell due a second after they had recovered was aborted 9.0 s late.

**Cause.** That of [one-slow-sync-delays-election](one-slow-sync-delays-election.md). The election timeout followed a follower's last sync, and with the leader hung there was no next.

**Fix.** The same: a replica that has not heard from a leader times its disk again. On real processes the payment was then 1.8 to 2.2 s late, in four runs.
In the simulator, with stalls of 0.5 to 20 s, the next leader came at most 3.1 s after the disks were well. It was at most 4.9 s if the leader restarted instead, and the third replica was down.

**Test.** `TestOneSlowSyncDoesNotShieldAHungLeader`.

**Cost.** No more.

**Since then,** [three rules](../elections.md) have replaced this fix. Its tests stay.
