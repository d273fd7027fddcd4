# One site's lost disks, early in a move, stop the shard until an operator vouches

**State:** open. **Found by:** a tester of the core, at `0403a984`.
**Kind:** hang, with no loss. **Promises:** P808, a shard heals with no operator after "one site's lost disks"; P682, it goes on from the old folder. The known move-leaves-a-replica-short is said to need a shard with no witnesses.
**Takes:** six machines in three sites, and a spare. A replica is moved. Before its new server has rejoined, another site comes back on empty disks. The old folder and its sync marker are intact.

Got: all seven servers are up, and shard 1 has no leader 30 s later. The new server has fetched the old folder, but stays `lost=true`. `status` advises `tollgate vouch 6`, which mends it. A random run met this too, with old disks, and waited for 160 s.

**Cause.** with witnesses, `rejoin.Unite` leaves an inherited folder lost. Two lost replicas and the site's blank witness then hide a quorum, once one more witness is suspected. The wait may be needed, in which case the pages should count a move as a lost disk.

**Test.** [Its script](../../internal/lab/bugs/testdata/lost-site-during-a-move-stops-the-shard/run) is expected to fail. Its finder saw it in 4 of 4. The control, with no move, passed 2 of 2. It also healed with only the replica's disk lost (`LOST=5`), with the site only rebooted (`REBOOT=1`), and if the new server had rejoined first (`JOINED=1`, 2 of 2).
