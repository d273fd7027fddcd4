# Of several revocations at once, one was left out of a bundle

**Kind:** security. **State:** fixed. **Found by:** a tester of the fix for [revoked-served-until-activation](revoked-served-until-activation.md).

**How it showed.** With four `revoke --cluster` at a time, a bundle lacked one in about one round of ten. That server was restored again, and told the revoked till a payment's terms.

**Cause.** Each command read the list and wrote it whole, so the slower of two wrote its older list last.

**Fix.** They take turns, by a lock on the folder.

**Test.** `TestRevocationsAtOnceReachEveryBundle`. It is a race, so only very likely to fail without the fix.

**Tried and dropped.** Nothing.

**Cost.** The folder's file system must have locks.
