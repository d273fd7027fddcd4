# `tollgate lock` exited with 0 after its lease was ended, if its holder had also lost its right to the resource

**Kind:** wrong answer (P119). **State:** fixed. **Found by:** a tester of the fix for [lock-exits-0-after-its-lease-was-ended](lock-exits-0-after-its-lease-was-ended.md).

**How it showed.** An owner stopped sharing a lock, and an operator ended its lease 4 s later. The job ran 4 s past the next grant, and its lock exited with 0, in 6 runs of 6.
A paused holder did so after a revocation too. A suspended holder exited with 5, but its job was not killed at the renewal.

**Cause.** After a late job the lock asked `CheckToken`, and took only `stale_token` for a loss. That call looks at the right first.
Both clients stopped renewing after a refusal that left the lease standing, so they heard nothing more. And the shard refused a suspended or confined holder's `Renew` before it looked at the token.

**Fix.** A lock that may no longer ask releases the lease, and passes its job's code on only if that ended one. The Go and Node clients go on renewing after such a refusal, each time a third of what is left has passed.
The shard looks at a renewal's token before its caller's confinement. All 72 runs of the tester's script then exited with 5, and every running holder killed its job.
Another tester could not break that in 120 cases of `lock`, 80 of them under kills and pauses, and 25 of the Node client.

**Test.** `TestALockThatHasLostItsRightStillLearnsWhetherItsLeaseHeld` in `internal/ops/cli`, `TestAHolderWhoseRenewalWasRefusedStillHearsThatItsLeaseWasEnded` in `client`,
its namesake in `sdk/node/test/offline.test.ts`, and the story `confinements`.

**Tried and dropped.** On paper: taking every such refusal for a loss, which kills a job whose lease still holds. Asking only with `Release`, whose repeat after a lost answer says that nothing ended.

**Cost.** A holder that is refused asks about a dozen more times in a lease of 10 s. A rule of the shard changed.
After a late job, a revoked holder exits with 5 even if nobody ended its lease. So does one that has lost its right, if its release goes unanswered or has to be repeated.
