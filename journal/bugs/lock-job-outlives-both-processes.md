# A job's children outlived its lock if both of its keepers were killed

**Kind:** wrong answer (P99). **State:** fixed. **Found by:** a reader of the manual's limits.

**How it showed.** `tollgate lock` and its supervisor were killed together. The command died, and its child ran on under the next holder. So did the whole job if both were stopped.

**Cause.** A process did the killing. With none left, the kernel killed only the supervisor's own child.

**Fix.** The job has a PID namespace, within a user namespace if need be. Its first process, `lock-init`, dies with the supervisor, and the kernel then kills all the others.
The supervisor keeps a kernel timer that sends it SIGKILL halfway between its own time to kill and the lease's end. The timer cannot be the first process's, which ignores its own signals.
Where namespaces are forbidden the command is refused, unless the user opts out.

Two things had to be kept. A process group has no number inside a namespace, so the command inherits the holder's, and each keeper leaves it after its fork. Joining it by number would cost a lock within a lock its keyboard. At a terminal it has [a group of its own](shell-under-a-lock-keeps-the-terminal.md) instead.
And every job would have had the same `$$`, and so the same temporary files. It is given the holder's.

**What is left.** A frozen machine kills nothing, and a process must run for a moment to die. Only the token covers that.

**Test.** `TestLockLeavesNothingRunningUnderTheNextHolder`, `TestLockAsAnOrdinaryUser`, and [its script](../../internal/lab/bugs/README.md).
They once knew the job's processes by the ids that those wrote down, which now mean nothing outside. So the processes share a lock on a file, which the next holder must find free.

**Tried and dropped.** On paper: tracing the job, which stops debuggers from working in it. And a control group, which nothing kills by itself.

**Cost.** One more process for each lock. The job cannot see other processes, and `sudo` fails in it unless the holder is root.
