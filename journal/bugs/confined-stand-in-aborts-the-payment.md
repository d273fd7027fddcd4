# A confined till's yes for the proposer aborted the payment

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A till signed a debit, was confined, and then gave its member's yes for a proposer that had no debit. The payment aborted as `confined`.

**Cause.** That yes was judged by the proposer's debits, and then again by the till's own, which it does not sign.

**Fix.** From version 3 it is judged once.

**Test.** `TestAYesForTheProposerIsHeldOnlyToTheProposersDebits`.

**Cost.** A rule of version 3.
