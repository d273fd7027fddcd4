# A disk that came back after its shard had gone on without it acknowledged entries that it lacked

**Kind:** lost data, hang. **State:** fixed. **Found by:** a tester of the fixes for vouch-forgets and stale-marker-stops-shard.

**How it showed.** An operator accepted a loss, and then one of the lost disks turned up. With a second replica down, ten payments were confirmed that only the leader had. With a shorter log, the disk never caught up.
And a cluster was restored a second time, as the pages say, and one disk of the first restore came back. It won an election, and the shard served nothing.

**Cause.** Raft assumes that what a replica has applied is in every later leader's log, and acknowledges that much unread. A repeated restore also used the same terms, and counts of syncs, again.

**Fix.** A replica compares each append and snapshot with what it has applied, and acknowledges none that differs. If the terms have leapt, which only an operator's act makes them do, it stops and sets its folder aside, as it does a damaged one.
A restore starts its terms from the wall clock. What a disk has heard of another's syncs no longer counts once that one's log has a term that the disk never saw.

**Test.** TestADiskThatComesBackAfterAnAcceptedLossIsSetAside (removed with `--accept-loss`) and `TestADiskOfAnEarlierRestoreIsSetAside`. `TestStaleMarkerRestoringAgainWithoutAReboot` checks the term on real processes.

**Tried and dropped.** On paper: setting the folder aside at any difference. Where no operator has chosen a history, the disk that differs may be the only true one.

**Cost.** Such a server stops once. A restored cluster's terms have thirteen digits. The disk of an earlier restore or format could still have the higher term: see [disk-of-a-lost-life-wins](disk-of-a-lost-life-wins.md).
