# Two new replicas that were vouched for apart began two lives, and their shard had no leader

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [late-replica-vouched-still-splits](late-replica-vouched-still-splits.md), by reading.

**How it showed.** In the simulator. Two replicas of a new shard were each vouched for when they had heard only the third. They rebooted before they met. With all three up, the shard had no leader, and said that its disks were from different times.

**Cause.** Each named a life after the latest format that it had heard of. Running replicas with no entries move to the later life, but one that is rejoining did not.

**The first release's fix.** If every replica has answered, none is lost, and no log has an entry, a replica moves to the latest life. Nothing can have been confirmed in any of them.

**What that left.** The third joins the earlier life and serves in it, and both of those reboot before they have met the other. Nothing is lost, but the shard waits until an operator empties the disk that has logged nothing, as [the runbook](../../docs/runbook.md#shardhasnoleader) says.
A tester of this fix met the same wait in the simulator when a disk was wiped while there were two lives, in 2 of 1,500 random cases.

**Tried and dropped.** On paper: letting a life with no entries give way to a majority that has some. The disks look the same when a shard has been restored again and has served without one replica,
and two disks from before that restore come back. They would then win, and confirmed payments be lost. Moving to a later life without hearing all the others would let one old disk tip the count in the same way.

**Cost.** None known. No format changes.

**The full fix.** [A life is the hash of all its replicas' format nonces](../lives.md), so it is the same whoever founds it, and no vouch can begin one.

**Test.** `TestNoLifeBeginsUntilAllItsReplicasHaveMet`.
