# An interactive shell under a lock did not give the terminal back

**Kind:** usability. **State:** fixed. **Found by:** a tester, which was a model.

**How it showed.** `tollgate lock job -- dash -i` exited with 2, whatever the shell was told to exit with. A script that had run `bash -i` was stopped when it next read the keyboard, and `tollgate` with it. The lease was safe.

**Cause.** A shell with job control takes the terminal for a process group of its own, and gives it back by the old group's number. The command stayed in the group of `tollgate`, which has no number in [its namespace](lock-job-outlives-both-processes.md).

**Fix.** If `tollgate` is in the foreground, and reads and writes the terminal, the namespace's first process leads a group, and that gets the terminal. The supervisor joins it, and tells the holder of each signal.
The holder repeats that to its own group, so Ctrl-C and Ctrl-Z still reach a script that called it. When the holder runs again, it resumes the job.

In a pipeline or the background, the job stays in the holder's group, since another command there may want the terminal. An interactive shell has little use there, and still cannot give it back.

**Tried on paper.** Having the holder take the terminal back when it finds the shell's group gone: `dash` would still exit with 2, and the next read would race with that. Having the holder join the job's group: the user's shell could then not resume it.

**Test.** `TestAShellUnderALockGivesTheTerminalBack`, and `TestAJobWithAGroupOfItsOwnSharesTheTerminalWithItsCaller`.

**Cost.** A stop that is sent to the holder's group alone, as by `kill -TSTP %1`, no longer stops such a job. It runs until its lease is about to end.
