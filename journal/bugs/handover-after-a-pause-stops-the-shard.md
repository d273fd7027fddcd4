# After a pause, a handover that failed stopped a healthy shard

**Kind:** hang (Termination). **State:** fixed. **Found by:** the simulator's fresh seeds.

**How it showed.** In seed 929348814023, a whole shard was paused for 10 s. When it resumed, its leader said that it was handing over, since its disk was too slow. Nothing was decided in the next 5 s, and the run failed.

**Cause.** The pause caught the leader and one follower in a sync, so each took its disk for one that needs 10 s. That raised the election timeout to its most, 15 s, and made the leader hand over to the third replica. That one had just begun a trial election, and Raft ignores an order to campaign during one. A leader proposes nothing while it hands over, and only the election timeout ended an attempt. With nothing proposed, nobody synced, so the timeout stayed. A successor that died or stalled at that moment had the same effect.

**Fix.** An attempt also has a limit of its own: three times what its successor took to answer when it was chosen, and a heartbeat, but at least 2 s. Like the timeout, it begins again when the successor is told to campaign. The leader then calls the attempt off and proposes again, which shows that the disks are quick. Nothing changes while the election timeout is under 2 s.
[A sister bug's fix](handover-outlasts-its-successor.md) ends it sooner still, if the successor stays quick or falls silent. This limit is for one that stalls.

**Test.** `TestAHandoverThatFailsAfterAPauseDoesNotStopTheShard`.

**Tried and dropped.** Nothing else was built. Repeating the order would not help if the successor dies or stalls. Disregarding one long sync would leave the handover to a fitter replica, which the same sync brings about.

**Cost.** The handover is still needless, and in that seed it stopped the shard for 2 s with this fix alone. A successor that turns slow just after it was chosen may be given up on sooner than before. One that an operator or a drain picks while its own last sync seems very long is still allowed the whole timeout.

**Since then,** [three rules](../elections.md) have replaced this fix. Its tests stay.
