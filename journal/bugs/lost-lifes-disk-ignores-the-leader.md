# A disk that came back ignored its leader for ever

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for disk-of-a-lost-life-wins.

**How it showed.** After a repeated restore, a server came back on its disk from the first. In 3 of 18 runs it waited "for a leader that has entry 9" while such a leader served. One more failure then stopped the shard.
Once lives had names, it still showed after a loss was accepted at an old copy of a disk, when one of the lost disks came back.

**Cause.** In both cases the others number their incarnations again. The disk remembered a higher number for the leader, and dropped its messages as late. It was behind its recovery point, so sent none from which the leader could learn that.

**Fix.** A disk of another life [sets itself aside](disk-of-a-lost-life-wins.md). And a replica answers a message from a lower incarnation with one that promises nothing. Its envelope has the higher number, so the sender rejoins above it.

**Test.** `TestADiskOfAnEarlierLifeHearsALeaderOfALowerIncarnation` and TestADiskThatComesBackAfterAnAcceptedLossHearsALeaderOfALowerIncarnation (removed with `--accept-loss`).

**Tried and dropped.** On paper: taking the lower number from the leader's answer to the rejoin. An answer may be from an incarnation that has since been replaced, whose messages must stay dropped.

**Cost.** One small message for each that is late. When such a disk comes back, the leader rejoins, so there is an election.
