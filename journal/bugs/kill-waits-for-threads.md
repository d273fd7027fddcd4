# `tollgate lock` read every thread of a job before it killed it

**Kind:** wrong answer (minor). **State:** partly fixed. **Found by:** a tester of the clients.

**How it showed.** A job with 5,000 threads, under `--ttl 500ms`, wrote 19 ms into the next lease. So did such a process's child, by up to 34 ms, on a crowded machine.

**Cause.** The supervisor listed a process's children before it killed it, and the kernel keeps a list for each thread. With so short a lease it has 50 ms.

**Fix.** It reads only the first thread's list before a kill. It reads the others' once it has killed all that it can find without them.

**What is left.** A child of one of the other threads still cannot be found without those reads. With a load average near 200 on the machine, one wrote 72 ms late in one run of four. Only the fencing token guards against that.

**Test.** `TestAProcessIsKilledBeforeItsThreadsAreRead` in `internal/ops/job`. `TestALaterThreadsChildIsKilledBeforeAShortLeaseEnds` is expected to fail: with 9,000 threads, on a crowded machine, the kill took 110 ms.

**Tried and dropped.** Killing before any list is read. The first thread's child then had to be looked for among dying threads, and wrote 29 ms into the next lease. On paper: a control group or a namespace, which can be killed whole, but needs privileges that `tollgate lock` may not have.

**Cost.** None.
