# A job's children outlive its lock if both of its keepers are killed

**Kind:** wrong answer (P99). **State:** open. **Found by:** a reader of the manual's limits.

**How it showed.** `tollgate lock` and its supervisor were killed together. The command died, and its child ran on under the next holder. A job can also outlast its lease if the supervisor [gets no processor](kill-waits-for-threads.md), or [cannot see it](lock-misses-hidden-daemons.md). Its writes are still fenced.

**Cause.** A process does the killing. With none left, the kernel kills only the supervisor's own child.

**Fix.** None yet. The kernel would have to do it.

**Test.** [Its script](../../internal/lab/bugs/README.md), which is expected to fail.

**Tried and dropped.** On paper: a process namespace, which dies with its first process, but needs privileges and changes what the job sees. And tracing the job, which stops `sudo` and debuggers from working in it.

**Cost.** None.
