# A follower's snapshot keeps a bare majority from deciding in time

**Kind:** hang (P7). **State:** open. **Found by:** the simulator, in 1 of 1,967 fresh seeds at `b691ce73`: 505 ordinary, 1,061 that forget, and 401 that split.

**How it showed.** In seed 8001799605000194, a hold was undecided 5.02 s after its deadline, though a majority had been sound for 5.24 s. It has not been shown on real processes.

**Cause.** One follower was paused, and the other needed a snapshot, so nothing could be replicated until it had that. It took 2.6 s to copy its first segment. The leader then offered the snapshot again, and 2.1 s later it had still not been installed.
By reading, a replica asks the donor that last served it, and turns to another only after a silence. So it probably asked the paused one. The second wait is not traced.

**A fix to try.** Pass over a donor whose server is not heard.

**Test.** `TestAMajorityWhoseFollowerNeedsASnapshotDecidesInTime` is expected to fail. It is that seed, and since `a59b0389` that seed passes, though nothing was mended. So it needs a story.
