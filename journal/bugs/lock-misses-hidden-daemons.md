# `tollgate lock` left a daemon running where /proc hides processes

**Kind:** wrong answer. **State:** fixed, the last of it with [lock-job-outlives-both-processes](lock-job-outlives-both-processes.md). **Found by:** a tester of the clients.

**How it showed.** With `hidepid=2`, a daemon that had forbidden core dumps outlived the release of its lease.

**Cause.** The supervisor took a listing of `/proc` for complete, and such a process is left out of it.

**Fix.** The same as for [a job that outran its killing](lock-job-outruns-the-kill.md). The supervisor's own list of children hides none, and every descendant comes onto it when its parent is killed.

**Test.** `TestAChildThatProcHidesIsStillFound`. It needs root, to mount `/proc` again and to become another user.

**Cost.** A kernel without those lists still has the fault.
