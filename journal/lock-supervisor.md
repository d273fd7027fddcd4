# A lock's command

## The problem

`tollgate lock x -- sh -c 'sleep 100; true'` promises that the command does not run under the next holder. Outside testing showed that it did. After SIGHUP,
SIGQUIT or SIGKILL the shell died and `sleep` went on. With a terminal on stdin, SIGTERM or a lost lease did the same.

Our one test had sent SIGTERM to a command with no children and ended a lease by force, both without a terminal. The simulator has no processes, so it could not help.
The test now runs a command that starts a child and a daemon, applies ten faults with and without a real pseudo-terminal, and has the next holder look for survivors.
The old code failed all 20 cases, and 4 of 5 more that type at an interactive shell.

## The options

**A process group, and a death signal from the kernel.** This is what we had. The death signal reaches only the first process. A group can be killed as one, but only
the foreground group may read the keyboard, so on a terminal we made none. Any process can leave a group with `setsid`.

**Catch more signals, and hand the terminal to the command's group.** That mends SIGHUP and SIGQUIT. Nothing can catch SIGKILL or SIGSTOP, and we would have to
write a shell's job control to make Ctrl-Z and pipelines work.

**A cgroup or a PID namespace.** The kernel would then kill everything, and a namespace would even survive the death of all our processes. But both need rights
that an ordinary user or a container often lacks, and a namespace changes the process ids and users that the command sees. Neither notices a holder that is merely stopped. A namespace was [added later](bugs/lock-job-outlives-both-processes.md), under the supervisor.

**A second process that holds the lease.** The visible `tollgate` would only relay signals. Stopping the second process brings the fault back, unless the first also
watches the time, and that is the next option with the roles swapped.

**A supervisor that is told when the lease ends.** Chosen.

## The choice

The supervisor is the command's parent, and a Linux subreaper: it adopts any descendant whose parent ends, so nothing leaves its tree. It kills that tree when the
command ends, when its socket to the holder closes, or when the last time that the holder sent has passed. So the holder's silence is enough, whatever the cause.
The holder is a subreaper too, and does the killing if the supervisor dies.

The command stays in the holder's process group, so the terminal needs no code at all. Only the supervisor moves, out of reach of Ctrl-Z and of a kill aimed at the group.

The time is sent as a reading of the machine's monotonic clock. A duration would grow by however long the message lay unread.

## What it costs, and what is left

Each lock starts one more process. Finding the tree takes time, [above all on a kernel that keeps no lists of children](bugs/lock-job-outruns-the-kill.md), so the command is killed up to 250 ms before its lease ends.

The obvious cleanup, killing all of the holder's children, is wrong. A shell that replaces itself with `tollgate` leaves it children that are not the command's, such as a `tee`
for its errors. They are listed at the start and spared.

With `--no-namespace`, if both processes are killed together, only the command's first process dies. [docs/leases.md](../docs/leases.md) lists the other cases that only the fencing token covers.

## A job that never started

`TestLockLeavesNothingRunningUnderTheNextHolder` failed by chance on crowded cores, because a lease of 3 s ran out before its job began. The test runs twenty locks as one terminal, which may have eight connections.
A door spared a connection that had sent an `Await` or a `Renew`, but not one that had only sent an `Acquire`. So the locks closed each other's connections, and spent their leases on handshakes.
An `Acquire` now spares its connection too. And if a lease ends before the command has started, nothing has run, so `tollgate lock` asks for another.

With five copies of the test at once on one core of a busy machine, 21 of 400 cases failed before, and doors closed 337 connections. With both changes, 1 failed, and they closed 16. The two were not measured apart.
The one that is left lost its lease after its job had begun, as any holder may that is starved for long enough.
