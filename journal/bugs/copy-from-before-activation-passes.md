# A copy of the folder from before its activation hid the cluster that ran last

**Kind:** lost data, and wrong answer. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A recovery with that copy dropped the last cluster's payments, or left it unmarked.

**Cause.** Only a generation that would be given twice was refused, and a cluster that seemed never to have served got no mark.

**Fix.** [Every restore treats every place alike](../one-life.md): it refuses a folder that lacks a generation of its own, and marks the old cluster in any case.

**Test.** `TestACopyFromBeforeTheActivationIsRefused`.

**Cost.** None.
