# An order was still a duplicate after its void was confirmed

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** With two shards cut apart, an order's next payment aborted as `duplicate_reference` after `Cancel` had said aborted.

**Cause.** An abort was told before the order's shard had applied it. The next payment had another anchor, so no link put the two in order. A refund's reserved total came back as late.

**Fix.** Such an abort is told only once the shards that have its order or its refund have acknowledged it.

**Test.** `TestAnAbortIsToldOnlyWhenItsOrderOrItsRefundIsFree`. The outside check no longer allows 5 s for it.

**Tried and dropped.** On paper: having a claim wait for an open payment. True duplicates would time out.

**Cost.** Those aborts take a round of another shard's log more, and are `unavailable` while it is down.
