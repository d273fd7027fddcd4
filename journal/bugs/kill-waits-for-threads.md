# `tollgate lock` read every thread of a job before it killed it

**Kind:** wrong answer (minor). **State:** fixed, the last of it with [lock-job-outlives-both-processes](lock-job-outlives-both-processes.md). **Found by:** a tester of the clients.

**How it showed.** A job with 5,000 threads, under `--ttl 500ms`, wrote 19 ms into the next lease. So did such a process's child, by up to 34 ms, on a crowded machine.

**Cause.** The supervisor listed a process's children before it killed it, and the kernel keeps a list for each thread. With so short a lease it has 50 ms.

**Fix.** It reads only the first thread's list before a kill. It reads the others' once it has killed all that it can find without them.

A process with over 256 threads is treated apart. Its children are looked for among the machine's processes that share its session or lead their own, and are killed before it, since its own death wakes every thread.
With 9,000 threads, about 430 processes and a load average near 50, the child was killed after 74, 90 and 106 ms before this, and after 3.8 to 8.7 ms in ten runs with it.

**What is left.** No kill has a hard deadline on a machine that is short of CPU, and this search takes longer the more sessions there are. Only the fencing token guards against that.

**Test.** `TestAProcessIsKilledBeforeItsThreadsAreRead` in `internal/ops/job`, and `TestALaterThreadsChildIsKilledBeforeAShortLeaseEnds`, which keeps time and so has the tag `heavy`.

**Tried and dropped.** Killing before any list is read. The first thread's child then had to be looked for among dying threads, and wrote 29 ms into the next lease. On paper: a control group or a namespace, which can be killed whole, but needs privileges that `tollgate lock` may not have. Refusing a `--ttl` under 2.5 s would break commands that work.

**Cost.** One `stat` for each process that is killed. A process with many threads may see its children die just before it does.
