# A server crashed if a replica moved while it counted the machines in reach

**Kind:** crash. **State:** fixed. **Found by:** CI, under the race detector, in `TestAShardOutlivesADiskThatIsLostDuringAMove`.

**How it showed.** A server exited with "index out of range [0] with length 0" in `domain.Topology.CutOff`, just as a move took a machine's last replica.

**Cause.** `CutOff` read the list of machines that hold replicas, and then read the topology again for each one's first replica. Another goroutine could put a new layout in place between the two. Each read is atomic, so the race detector saw nothing.

**Fix.** It reads the layout and the count of shards once.

**Test.** `TestAMoveDuringTheCountOfThoseInReachIsLeftForTheNextCount`.

**Cost.** None.
