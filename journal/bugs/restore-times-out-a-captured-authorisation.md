# After a restore, a lost capture whose time had run out was called aborted

**Kind:** wrong answer after a restore. **State:** partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md). **Found by:** a tester of the operator's tools.

**How it showed.** An authorisation was open in the backup, and was captured afterwards. Its deadline passed before the restored cluster was activated. The payee repeated the capture, and was told aborted, `timed_out`, although its receipt said committed.
A lost payment that was sent again too early, and so lacked its money, was called aborted too. Worst of all, the status of a lost payment advised cancelling it. That blocked its replay for good, and gave a signed receipt that nothing was paid.

**Cause.** The restored cluster judged an id by what it knew. It cannot know what became of any id in the time that it lost.

**Fix.** An id from before a restore is never called aborted, unless its abort was restored too. If it cannot commit again, its holds are freed, and every call about it is answered `lost`. No receipt is signed for it, and no outcome is pushed. An export gives its state as `lost`.
A `Cancel` of such an id that has not arrived is answered `lost` and records nothing, so the payment can still be sent again. Its status says to do that.

This holds for a backup of version 1 too, before its upgrade is finished, since its open payments time out in the first entry. A row that the restore writes turns the rule on, so the first release's logs apply as they did.

**Test.** `TestACaptureThatARestoreLosesIsNotCalledAborted`, `TestALostPaymentCannotBeCancelledAndNobodyIsAdvisedTo` and `TestALostPaymentThatCannotBeMadeAgainIsNotCalledAborted`. The simulator checks every answer after its restores.

**Tried and dropped.** On paper: stopping these deadlines until the gap is closed. A payee could then capture an authorisation that had truly timed out, days after the time to which the payer consented.

**Cost.** An authorisation from before the restore that nobody captured ends as `lost` too, even when it is voided. So does a lost payment that had aborted. The answer names the account or terminal that stopped it, but no longer the reason.
The mirror case remains, and is among the limits: a payment whose abort was lost can still commit.
