# A restarted mirror removed the point that a takeover had chosen

**Kind:** a takeover that fails halfway. **State:** partly fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** After `init --generation`, or a takeover that could only read the mirror, some servers could not be restored.

**Cause.** Only `--replaces` marked the mirror as ended, and a failure to do so was not reported.

**Fix.** Every restore but a rehearsal marks it, and says if it cannot. Nor does a mirror remove anything of a cluster that the first place shows to be replaced.

**What is left.** If the operator can write to neither place, only that warning remains. No payment is lost by it.

**Test.** `TestARunningMirrorEndsWithATakeoverByHand`.

**Cost.** None.
