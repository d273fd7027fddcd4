# A revoked key that the folder did not have was let in by enrolling it again

**Kind:** security. **State:** fixed. **Found by:** a tester of the fix for [enrolling-again-admits-the-kept-out](enrolling-again-admits-the-kept-out.md).

**How it showed.** The till's entry had been moved out of the folder, or the folder was an older copy, or had a later key for it. Its old request was enrolled in the restored cluster, and the revoked key paid.

**Cause.** That fix took a key which the folder did not have for a new one.

**Fix.** Until the folder knows who was revoked before the restore, every key that comes in a request counts as the last cluster's.

**Test.** `TestEnrollingAKeyAgainDoesNotLetItInWhileItIsKeptOut`.

**Tried and dropped.** Doing so only if the whole folder was lost.

**Cost.** A new terminal that is enrolled by request in that time waits for `activate --revoked` too, and counts as an earlier cluster's for good, as [a renewed one](renewal-admits-the-kept-out.md) does. The folder has a new file, `ADMITTED`.
