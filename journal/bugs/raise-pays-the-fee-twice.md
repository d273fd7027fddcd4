# A raise after a capture paid the hold's fee again

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A hold of 100.00 had 20.00 for a carrier. It was captured in part, raised and captured. The carrier got 40.00, out of the shop's money.

**Cause.** A raise was a new hold that knew nothing of the old one, and the clients copied all its legs.

**Fix.** From version 3 a raise inherits which credits have been paid. It is refused if it repeats one, or has none while they are unpaid, so the clients can learn which it needs. It is judged again when all have agreed, since a capture may have come between. It also keeps its payee, and only one can be pending: two were seen authorised on one hold, one of them to another payee.

**Test.** The story `raises`, `TestARaiseHasTheFeeOnlyUntilACaptureHasPaidIt` and its twin in Node, and `TestARaiseThatIsPendingAtTheUpgradeBreaksNoObligation`. The simulator and the outside check follow a fee through raises.

**Tried and dropped.** Stopping captures while a raise is pending. A payer that stays silent could then hold up what it had promised, so the capture goes ahead and the raise aborts.

**Cost.** `Raise` makes one more read. An earlier release's `Raise` is refused where it would have paid twice.
