# After `max_lease` was lowered, a restored cluster granted a lock that was still held

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the settings.

**How it showed.** A job held a lease of 10 minutes. `max_lease` went down to 10 s, and the cluster was backed up, lost and restored. A second job had the lock 10 s later.

**Cause.** A restore waited for the present `max_lease`, but lowering that shortens no lease.

**Fix.** A manifest gives the longest that any of the backup's leases can last: the limit, what each holder has left, the length that each waiter asked for, and what is left of the wait after an earlier restore.

**Test.** `TestAManifestAllowsForLeasesFromBeforeTheLimitWasLowered`.

**Tried and dropped.** On paper: the latest timer of all claims. A waiter's may be 100 years off.

**Cost.** A backup decodes each claim. No format changed, so a manifest that an earlier release wrote still has only the limit.
