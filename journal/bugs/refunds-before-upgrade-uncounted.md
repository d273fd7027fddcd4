# A sale that was refunded before the upgrade could be refunded again

**Kind:** wrong answer. **State:** partly fixed. **Found by:** a tester of upgrades.

**How it showed.** A sale of 30.00 was refunded in full under the first release, and again after `upgrade finish`.

**Cause.** Version 1 kept no totals, and a missing total was taken for zero.

**Fix.** A payment's row shows that it was settled in version 1. From version 3, the router then adds up the refunds in each payer's postings, back to the sale's own. The payer's shard takes that as its total, if it is more. `GetRefunds` does the same.

**What is left.** Payments that are open at the moment when version 1 ends. Such a refund is never checked, and is counted only if it commits before the sale's first checked one. Such a sale is not known to be from version 1, and nor is one that a late double vote has had saved again.

**Test.** `TestRefundsFromVersion1CountAfterTheUpgrade` and `TestARecountThatRanOutOfTimeGoesOnWhereItStopped`.

**Tried and dropped.** On paper: aborting every refund of such a sale, which stops honest ones for 400 days. And going by the time of the upgrade, which no cluster of version 2 has kept.

**Cost.** Such a refund reads all of its payers' postings since the sale, perhaps from the archive. For a busy payer it is `unavailable` until repeats at one door have got through them.
