# A second restore called a capture lost for good, though its hold was still open

**Kind:** lost data (P693, P111). **State:** fixed. **Found by:** a tester of the fixes to restores.

**How it showed.** A hold that was older than the id window was captured after the restored point. Before that was repeated, a second restore went to the same point. It ended the hold as `lost`, and refused the capture.

**Cause.** [Our own fix](second-restore-revives-a-lost-payment.md) took an id below a cluster's floor, with no line from that cluster, for one that it had given up. But a hold stays open below the floor, and has no line until it ends.

**Fix.** What is open at that cluster's end is not given up.

**Test.** `TestOnlyWhatTheLastClusterToKnowHadGivenUpIsListedAsLost`.

**Cost.** A restore reads the rows of a cluster that it passes over once more.
