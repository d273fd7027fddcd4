# A restarted mirror removed the point that a takeover had chosen

**Kind:** a takeover that fails halfway. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** After `init --generation`, or a takeover that could only read the mirror, some servers could not be restored.

**Cause.** Only `--replaces` marked the mirror as ended, and a failure to do so was not reported.

**Fix.** Every restore but a rehearsal marks it. One that cannot copies its point into an ordinary backup, and the servers restore from that. Nor does a mirror remove anything of a cluster that the first place shows to be replaced.

**Test.** `TestARunningMirrorEndsWithATakeoverByHand` and `TestATakeoverThatCannotEndItsMirrorKeepsItsPoint`.

**Tried and dropped.** On paper: having the mirror keep each point at which it was stopped. One that keeps crashing would fill its place.

**Cost.** A takeover that can only read the mirror applies its logs twice, and the copy must reach the servers.
