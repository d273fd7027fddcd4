# Enrolling a key again let it in while a restore kept it out

**Kind:** security. **State:** fixed. **Found by:** a tester of the fix for [renewal-admits-the-kept-out](renewal-admits-the-kept-out.md).

**How it showed.** A till was revoked, and the disks were lost. The restored cluster kept it out until `tollgate enrol --request` was given its old request. The revoked key then emptied an account.

**Cause.** That is how one terminal is renewed, and it gave the new cluster's generation to any key.

**Fix.** A key that the folder has keeps the generation in which it was enrolled. [Other keys](enrolling-again-admits-an-unlisted-key.md) count as the last cluster's until the revocations are known.

**Test.** `TestEnrollingAKeyAgainDoesNotLetItInWhileItIsKeptOut`.

**Tried and dropped.** On paper, keeping the number out whatever its key. A new key was never stolen, and the number is revoked again when the lists are given.

**Cost.** That of a renewal.
