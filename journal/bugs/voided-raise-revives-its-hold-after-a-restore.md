# After a restore, a voided raise left its hold open, and a confirmed payment could not be made again

**Kind:** lost data (P693), which version 3 did not have. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** After the restored point a hold of 60 was raised, the raise was voided, and the payer spent all 100. The member repeated those calls in order. The hold still had its 60, so the payment failed, and was `lost` for good. With an order that is paid once, no shortage of money was needed.

**Cause.** [The recorded answers](../recorded-answers.md) kept the hold for its draws, of which the raise was one. They also bound the raise as aborted, so it never replaced the hold.

**Fix.** A raise that has ended is made again only if it has a draw that stands. A hold with nothing to be made again ends at the activation. The first fix kept a whole chain of raises together, so that the last void could be repeated, and [that failed for a timeout](timed-out-hold-returns-after-a-restore.md).

**Test.** `TestAHoldAndItsRaisesAreKeptOnlyForADrawThatStands`.

**Cost.** None.
