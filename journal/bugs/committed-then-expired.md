# A committed payment was answered "expired" after a repeated restore

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A restored cluster committed a payment before its activation, lost its disks, and was restored again. The payment's status became aborted, expired.

**Cause.** Nothing recorded the unactivated life, so the next activation took the generation whose ids it had handed out, and the gap ended below them.

**Fix.** A restored shard's leader refuses every call but those that activating needs, until it is activated. A rehearsal is the exception. A member may still ask for an outcome of its own that the backup has, which lets a restore be checked. So a life that the folder does not know of has told nobody anything new.

**Test.** `TestAPaymentFromBeforeTheFirstActivationIsLostAndNotExpired`.

**Tried and dropped.** On paper, activating one generation higher. That mends the ids, and leaves the unactivated life's cursors and archived segments without a name.

**Cost.** A restored cluster takes no payments, and gives no other reads, audits or backups, until `tollgate activate`. The catalogue has new fields.
