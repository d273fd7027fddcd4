# A paused cluster could pay before it read its mark

**Kind:** wrong answer. **State:** fixed, as far as the place answers within 3 s. **Found by:** a tester of the restores, on real processes.

**How it showed.** By reading: woken leaders went on at once, while a slow bucket was still listing the mark.

**Cause.** Nothing tied a leader to the look for the mark.

**Fix.** After a start, or a pause of over 2 s, a server's leaders log nothing until a fresh look has ended, or 3 s have passed. A place that takes longer is [away](old-cluster-still-serves.md).

**Test.** `TestLeadersWaitForAFreshLookAfterAStartOrAPause` and `TestAPausedClusterReadsItsMarkBeforeItPays`.

**Cost.** One listing after each such pause.
