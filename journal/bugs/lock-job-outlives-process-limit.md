# A job that reached the limit on processes crashed its supervisor, and outlived its lease

**Kind:** wrong answer (P99). **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A job wanted 200 workers under `ulimit -u 60`, and `tollgate lock` was suspended. In 12 of 120 trials the supervisor died, and workers ran on under the next holder.

**Cause.** Threads count against that limit. Go's runtime makes them as it needs them, and dies if it cannot.

**Fix.** Before the job starts, the holder and the supervisor each keep to two processors and make twelve threads, which the runtime never ends. Then neither crashed in 120 trials, and no worker ran on.

The same tester read that the time allowed for a kill was a tenth of what the lease had left at the start. A grant that came late kept that tiny lead through every renewal. Now it grows with them.

**Test.** `TestASupervisorNeedsNoNewThreadOnceItsJobHasStarted` and `TestALeaseThatCameLateGetsItsWholeLeadOnceRenewed` in `internal/ops/job`.

**Tried and dropped.** Nothing.

**Cost.** A lock's own threads take more of that limit. If there is no room for them, it dies before the job starts.
