# `tollgate lock` said that a finished job had been stopped

**Kind:** wrong answer. **State:** fixed, if the cluster can be asked in time. **Found by:** a tester of the clients.

**How it showed.** A job of 1 s ended with 0 under a lease of 3 s, while `tollgate` alone was paused for 4 s. On waking it said "the command was stopped", and exited with 5. A script that repeats the job after 5 ran it twice.

**Cause.** The holder looked at the lease when it came to read the supervisor's report, and did not ask when the job had ended.

**Fix.** The supervisor reports whether it found the command ended [in the first half of the lease](lock-exits-0-after-its-lease-was-ended.md). If so, and the lease has merely run out since, the command's exit code is passed on.
If it ended later, or the supervisor was late too, or the lease is found lost ahead of its expiry, the code is still 5, and the message says that the command ended by itself, but perhaps only after that.
Before it passes a code on, it asks whether an operator has ended the lease since its last renewal.

**Test.** `TestALockThatIsPausedPastItsLeaseReportsAFinishedJob` and `TestALockWhoseLeaseWasEndedBeforeItsNextRenewalSaysSo` in `cmd/tollgate`.

**Tried and dropped.** On paper, passing on the code of any command that was not killed. With the supervisor stopped too, it may have run on under the next holder.

**Cost.** One `CheckToken` after each job. [If it is not answered](lock-hides-an-ended-lease.md), the exit code is 4. If the holder sleeps past its expiry, an operator's early end of the lease goes unreported.
