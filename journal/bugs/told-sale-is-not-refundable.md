# After a crash, an honest refund of a sale that had been told aborted as not_refundable

**Kind:** wrong answer. **State:** fixed, and never released. **Found by:** a tester of [the fix for strangers' refunds](refund-tells-a-stranger-of-a-sale.md), which had caused it.

**How it showed.** A sale was told as committed. Its coordinator's leader crashed while the fee's shard was down. A marketplace then proposed a refund, the shop signed it, and it aborted.

**Cause.** The leader hid a sale from a blind look-up until every shard had acknowledged it. We took that for "not yet told". But acknowledgements are only in a leader's memory, so a new one hid what the last had told.

**Fix.** A sale is never hidden. A blind look-up gets it once the shard of the account that the refund debits has applied it (`mayBeRefunded`), and waits until then. The router has just had an answer from that shard.

**Cost.** A third member's refund can commit while some other shard has yet to apply its sale.

**Test.** `TestABlindLookUpWaitsOnlyForTheShardOfItsOwnAccount`.
