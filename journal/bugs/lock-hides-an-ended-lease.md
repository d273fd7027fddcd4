# `tollgate lock` exited with 0 after its lease was ended, if the cluster was silent for 2 s

**Kind:** wrong answer. **State:** fixed, unless `tollgate` itself sleeps past the lease. **Found by:** a tester of locks.

**How it showed.** An operator ended a job's lease, and the next holder's job ran beside it. The server was paused for 6 s as the first job ended. Its `lock` exited with 0.

**Cause.** After a job, `lock` asked for 2 s whether its lease had been ended, and took no answer for "no". A second copy of that question, for jobs that end late in their lease, did the same.

**Fix.** There is one question, with three answers. It is asked for as long as the lease has left, and for 2 s at least. With no answer, or if the lease runs out meanwhile, the exit code is 4, and the message has the job's own.

**What is left.** If `tollgate` is suspended until the lease has run out, and the job ended in its first half, [the job's code is passed on](lock-says-stopped-of-a-finished-job.md). The cluster keeps nothing by which a terminal could tell that lease from one that an operator ended.

**Test.** `TestALockThatCannotLearnWhetherItsLeaseLastedSaysSo`.

**Cost.** In an outage, the exit is delayed by up to `--ttl`, and a job that did run alone exits with 4. An interrupt cuts the wait to 2 s.
