# The steps of a restore repeated closings and freezes before the payments that had come before them

**Kind:** lost data, by a wrong document. **State:** partly fixed; the rest is [restore-forgets-answers](restore-forgets-answers.md). **Found by:** a tester of the operator's tools.

**How it showed.** Three payments committed after a backup, and then one of their accounts was closed and another frozen. After a restore by the steps, the same ids aborted for good, as `account_closed`, `insufficient_funds` and `account_frozen`.

**Cause.** Step 5 had the operator repeat every control before members proposed their lost payments again, and members were told the same of their own settings. The answers themselves were right.

**Fix.** [The page](../../docs/restore.md#what-to-repeat-and-when) puts what allowed a lost payment before it, and what would forbid it after. A suspension comes first, since it refuses lost ids and does not abort them, and it stands in for a freeze or a confinement that must wait.
The page also says that lost payments need their first order, a signer that is still good, and a new token for a fence. No message or help text gave the old order.

**Test.** `TestLostPaymentsCommitAgainInTheOrderOfTheRestoresSteps` in `cmd/tollgate` follows the page, and fails if its controls are repeated in the old order. Only the page changed, so no test can fail for want of the fix.

**Tried and dropped.** On paper, letting ids from the gap pass the controls. A terminal can make up such an id, and so could debit a frozen account.

**Cost.** A control that must wait protects nothing until it is repeated. A suspension covers most of that time, but not the moment in which the lost payments are made.
