# A raise with a tip that was pending at the upgrade forgot the paid fee

**Kind:** promise (minor). **State:** fixed, and never released. **Found by:** a tester of [the fix for raises](raises-pay-strangers-with-no-fee.md), which had caused it.

**How it showed.** The raise was authorised after `upgrade finish`. The next one, which added only to the payee's credit, aborted as `requirement_unmet`.

**Cause.** Version 3 had judged the raise, so it had no record of its fees. Version 4 authorised it, and cleared the older list of paid credits, as it does when a raise names a new recipient.

**Fix.** A raise keeps that list if a fee is required of one of its members and it has no record of that (`metUnrecorded`).

**Cost.** None.

**Test.** `TestARaiseThatIsPendingAtTheUpgradeKeepsThePaidFee`. `TestAFeeDoesNotCoverARecipientThatAnotherSignerHasAdded` shows that the list is still cleared where it must be.
