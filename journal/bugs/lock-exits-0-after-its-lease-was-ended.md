# A paused `tollgate lock` exited with 0, though its lease had been ended

**Kind:** wrong answer (P119). **State:** fixed. **Found by:** a tester of the fix for [lock-says-stopped-of-a-finished-job](lock-says-stopped-of-a-finished-job.md), which had caused it.

**How it showed.** The holder was paused, an operator ended its lease, and a second job got the lock. The first job ran on for 7 s, and its lock then exited with 0.

**Cause.** That fix took "ended before the expiry" for "ended within the lease".

**Fix.** A paused holder passes the code on only if the job ended with half of the lease left. That is about as long as a running holder might not have heard. Otherwise it exits with 5, and says that the job ended by itself.
Another tester found that a holder which woke before the expiry still exited with 0, as it always had. So after a job that ended in the second half, it now asks the cluster whether its lease holds.

**Test.** `TestALockThatIsPausedPastItsLeaseReportsAFinishedJob`, in its cases `past-a-renewal` and `ended-meanwhile`.

**Tried and dropped.** Heeding that answer only before the expiry. A holder that woke just before it exited with 0 in 6 of 100 runs.

**Cost.** A job that did end within its lease, but in the second half of it, exits with 5 if its holder sleeps through the rest. After a missed renewal the question can delay the exit by 2 s, and if it is not answered the job's code is passed on only while the lease lasts.
