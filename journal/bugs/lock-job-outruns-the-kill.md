# A job under `tollgate lock` outran its killing

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** Each step of a job started the next in the background, and ended. Its holder was killed, and the job wrote 1,500 to 2,200 lines in the next holder's first 2 s.

**Cause.** The supervisor read the state of every process on the machine before it signalled any, and rested between passes. A step had always gone by then.

**Fix.** It walks the kernel's lists of children, and signals each process as it comes to it. It rests only while a pass finds nothing new.

**Test.** `TestLockKillsAJobThatKeepsChangingItsProcess`.

**Cost.** The supervisor keeps a core busy for as long as it chases such a job. A kernel without those lists, and a system other than Linux, still have the slow look, though without the rests.
