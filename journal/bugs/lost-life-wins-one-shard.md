# One disk of a lost life took its shard back, while the others started from the backup

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fix for disk-of-a-lost-life-wins.

**How it showed.** A cluster of two shards was restored a second time, after a reboot. One server started on its disk from the first time. Its shard went on from that disk, and `activate` succeeded.
The accounts held 20500 of 20000, and a payment that was not found had its credit posted.

**Cause.** The two restored replicas looked as if they had only been slow to start. No sync marker said that they had lost anything, and the old disk, a follower's, had heard only the leader's syncs.

**Fix.** That of [two-old-disks-outrun-their-proof](two-old-disks-outrun-their-proof.md): the old disk shows up both, and the shard refuses to run. It now also says which servers were restored and which were not.
If the shard goes on from that life all the same, [`activate` refuses](restore-misses-a-shard.md).

**Test.** `TestARestoreThatMissesOneDiskWaitsForIt`.

**Tried and dropped.** On paper: setting the old disk aside. The three are in the very state of a shard of which two disks were lost and restored by mistake, where it is the only true one.

**Cost.** An operator must restore the server that was missed.
