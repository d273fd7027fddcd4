# Before an upgrade was finished, a shard's last replica cost the others their fallbacks

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fixes, on real processes.

**How it showed.** It was started again after the other two had lost their disks. A salvage then found nothing that went back far enough.

**Cause.** Only version 3 lets a replica say that it is behind, so any that ran counted as up to date.

**Fix.** None counts while its shard has no leader. Before version 3, one that is catching up with a leader still does, which is part of [what is left](disks-alone-cannot-be-salvaged.md).

**Test.** `TestAReplicaWithNoLeaderIsNotAbreast`.
