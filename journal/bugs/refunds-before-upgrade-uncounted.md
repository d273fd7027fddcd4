# A sale that was refunded before the upgrade could be refunded again

**Kind:** wrong answer. **State:** partly fixed. **Found by:** a tester of upgrades.

**How it showed.** A sale of 30.00 was refunded in full under the first release, and again after `upgrade finish`.

**Cause.** Version 1 kept no totals, and a missing total was taken for zero.

**Fix.** A payment's row shows that it was settled in version 1. From version 3, the router then adds up the refunds in each payer's postings, back to the sale's own. The payer's shard takes that as its total, if it is more. `GetRefunds` does the same.
A refund from version 1 that is still open in version 3 has reserved nothing, so it cannot commit. A pending one aborts as `not_refundable`, and the capture of an authorised one is refused with that.

**What is left.** Three races with the upgrade itself. A sale that is refunded in version 1, but settled only after it, is not known to need a recount. Nor is one that a double vote has had saved again within its id window.
And a refund from version 1 that one shard has committed may still be on its way to the payer's when a recount reads the postings.
Recounting every sale from before version 3 would close the first two, since no cluster of version 2 has kept the time when version 1 ended. It was dropped because every refund of such a sale would then read all of its payer's postings, for 400 days.

**Test.** `TestRefundsFromVersion1CountAfterTheUpgrade`, `TestARecountThatRanOutOfTimeGoesOnWhereItStopped` and `TestARefundThatIsOpenWhenVersion1EndsDoesNotCommitUnchecked`. `TestASaleThatIsOpenWhenVersion1EndsIsRecounted` is expected to fail.

**Tried and dropped.** On paper: aborting every refund of such a sale, which stops honest ones for 400 days. And going by the time of the upgrade, which no cluster of version 2 has kept.

**Cost.** Such a refund reads all of its payers' postings since the sale, perhaps from the archive. For a busy payer it is `unavailable` until repeats at one door have got through them.
An authorisation of the first release that has `refunds` must be voided, and made again as a refund.
