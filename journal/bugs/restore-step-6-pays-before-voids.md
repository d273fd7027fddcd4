# The steps of a restore had payments proposed before the voids that had freed their money

**Kind:** lost data, by a wrong document. **State:** fixed. **Found by:** a tester of the fix for [restore-step-5-kills-lost-payments](restore-step-5-kills-lost-payments.md).

**How it showed.** An account had 10.00, of which 8.00 was authorised in the backup. Afterwards that was voided, and 5.00 was paid. After a restore by the steps, the payment aborted for good as `insufficient_funds`.

**Cause.** Step 6 named the lost payments first, and the captures and voids second.

**Fix.** [The page](../../docs/restore.md#what-to-repeat-and-when) puts those first, and tells members to wait until the money is available.

**Test.** `TestLostPaymentsCommitAgainInTheOrderOfTheRestoresSteps` has such a void, and fails if it comes after the payments. Only the page changed.

**Cost.** None.
