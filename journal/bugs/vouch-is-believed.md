# With no witnesses, a vouch for an old disk loses payments

**Kind:** lost data (P4, P20). **State:** open. **Found by:** a reader of the manual's limits.

**How it showed.** In one shard of three servers, A and B confirmed a payment. A died, B booted from an older copy of its disk, and an operator vouched for it. B and C served without the payment. [A last record that has decayed to zeros](vouch-for-a-damaged-last-record.md) is such a copy, though no operator can know that.

**Cause.** Only A could show that the disk is old. Witnesses would, and the vouch is then refused.

**Fix.** None is possible while a true vouch is to work, which is promised. B and C hold exactly what they would if A had died at the moment of the copy, when the vouch must be taken. This assumes that nothing outside the three is in reach.

**Test.** [Its script](../../internal/lab/bugs/README.md), which is expected to fail.

**Cost.** None.
