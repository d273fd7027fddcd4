# A raise was authorised after its hold's void

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** The payer had signed a raise, and the shop voided the hold. A last voter then authorised the raise, which held 120.00. A prepared draw outlasted its reservation in the same way.

**Cause.** A hold did not know its undecided draws.

**Fix.** From version 3 it lists them, and they abort as `not_held` just before it ends. One whose hold ended before the upgrade aborts when all have agreed.

**Test.** The stories `raises` and `draws`, and `TestARaiseThatIsPendingAtTheUpgradeBreaksNoObligation`.

**Cost.** One entry aborts all of a hold's undecided draws, which only the member's room bounds. A reservation's raise ends them too.
