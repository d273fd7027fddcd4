# Nobody followed a shard whose true disks came back at a lower term

**Kind:** hang (P22). **State:** fixed. **Found by:** a tester of the fix for all-disks-old-serves-stale.

**How it showed.** A shard ran on old copies until term 6. Its true disks came back, as its alarm asked, and elected in term 4. After 30 s the other shard's doors still found no leader, the link was stopped, and status said to restore a backup.

**Cause.** A server followed no leader of a term below the highest that it had seen, for as long as it ran.

**Fix.** The highest term rules out lower ones only until 5 s after its leader last claimed it. Following a deposed leader can cost only time, and a higher term still wins at once.

**Test.** `TestTrueDisksAreFollowedThoughTheOldCopiesHadMoreElections`.

**Tried and dropped.** On paper: following a lower term as soon as the leader steps down. A deposed leader that does not know it yet would then draw calls at ordinary elections.

**Cost.** One atomic store for each packet from a leader.
