# After a restore, a voided raise left its hold open, and a confirmed payment could not be made again

**Kind:** lost data (P693), which version 3 did not have. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** After the restored point a hold of 60 was raised, the raise was voided, and the payer spent all 100. The member repeated those calls in order. The hold still had its 60, so the payment failed, and was `lost` for good. With an order that is paid once, no shortage of money was needed.

**Cause.** [The recorded answers](../recorded-answers.md) kept the hold for its draws, of which the raise was one. They also bound the raise as aborted, so it never replaced the hold.

**Fix.** A hold and its raises share one fate. All are kept if any has a draw that stands, and otherwise all end at the activation.

**Test.** `TestAHoldAndItsRaisesAreKeptOnlyForADrawThatStands`.

**Cost.** None. The repeated void of a raise that was kept frees its money, and is answered `lost`.
