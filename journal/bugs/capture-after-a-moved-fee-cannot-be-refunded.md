# A further capture that followed the move of its fee could not be refunded in full

**Kind:** other promise. **State:** fixed. **Found by:** a tester of the fixes for holds.

**How it showed.** A fee moved while a hold was open. A minute later a capture paid the old account, as it must. Its full refund aborted as `excess_refund`.

**Cause.** [A former account](moved-fee-stops-a-full-refund.md) counts for the ids from before the move, and a further capture has a new id.

**Fix.** A sale that drew on a hold is judged by the hold's id.

**Test.** `TestACaptureAfterItsFeeHasMovedCanBeRefundedInFull`.

**Cost.** One number in each refund.
