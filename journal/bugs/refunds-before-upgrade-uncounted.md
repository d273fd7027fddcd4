# A sale that was refunded before the upgrade could be refunded again

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of upgrades.

**How it showed.** A sale of 30.00 was refunded in full under the first release, and again after `upgrade finish`.

**Cause.** Version 1 kept no totals, and a missing total was taken for zero.

**Fix.** For a sale that may have such refunds, the router adds up those in each payer's postings. The payer's shard takes that as its total, if it is more. `GetRefunds` does the same.
A refund from version 1 that is still open in version 3 has reserved nothing, so it cannot commit. A pending one aborts as `not_refundable`, and the capture of an authorised one is refused with that.

Version 3 knew such a sale by the version of its row. That missed one that was settled later, or saved again, and a refund that was still on its way to the payer's shard.
As version 4 begins, each shard of a cluster that ever ran version 1 tells every other when that ended. Any sale whose id is from before then is recounted, and no recount is answered until every shard has been heard.
A recount now goes back to the sale's proposal, and not only to its posting, since version 1 could refund a sale that was still open. A payment that named a sale over a minute before that was proposed is no refund of it.
A router forgets the recounts that it made in version 3.
A router forgets the recounts that it made in version 3. At first it used them for a minute more, and such a sale was refunded again.

**Test.** `TestRefundsFromVersion1CountAfterTheUpgrade`, `TestARefundFromBeforeItsSaleWasCapturedCounts`, `TestARecountFromVersion3IsNotUsedAfterTheUpgrade`, `TestASaleThatIsOpenWhenVersion1EndsIsRecounted`, `TestOnlySalesFromBeforeTheEndOfVersion1AreRecounted` and `TestARecountWaitsForRefundsThatAreOnTheirWay`.

**Tried and dropped.** On paper: aborting every refund of such a sale, which stops honest ones for 400 days. And marking each new sale, which costs every payment a byte, and has clusters that never ran version 1 recount all their earlier sales.

**Wrong guess.** We thought that no cluster had kept the time when version 1 ended. But an operator's act is never written again, so its row has the version of its day, and the first of a later version bounds that time.

**Cost.** Such a refund reads all of its payers' postings since the sale, perhaps from the archive. For a busy payer it is `unavailable` until repeats at one door have got through them.
An authorisation of the first release that has `refunds` must be voided, and made again as a refund.
