# With no witnesses, an old disk and a lost one made a shard forget

**Kind:** lost data (P4, P20, P21). **State:** fixed. **Found by:** a tester of storage.

**How it showed.** On three machines, server 3 was down while 20 payments committed. Server 2 then booted from an older copy of its disk, and server 1 on an empty one. Every shard served, without those payments.

**Cause.** That looked like a blackout which had killed one disk. Only the lost disk had known that the other was old.

**Fix.** Once a shard with no witnesses has lost a disk, its unproven disks count against it too. If those and the lost ones are a majority, each unproven one waits for `tollgate vouch`, and `status` says so. That is now a case of [one rule](../hidden-quorums.md).

**Test.** `TestWithNoWitnessesAnOldDiskAndALostOneStopTheShard`, `TestWitnessesThatGoBackWithTheirHostsSpeakForNoDisk`, and the scripts of `rejoin`. Seven stories and the simulator's operator now vouch where they are advised to.

**Tried and dropped.** On paper: marking such a disk as lost. Nobody can vouch for a lost disk, so a true one could never be used again.

**Cost.** On three machines, a reboot of one replica while another's disk is lost needs an operator, even if the disk is the true one. The reproduction's control is such a case, and now refuses.
