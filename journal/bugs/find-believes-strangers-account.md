# A customer could make `payment find` show an unpaid order as paid

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** The customer made the shop a delegate of the customer's own account, and paid that one with the order's reference.

**Cause.** Without `--account`, the command searched every account of which the member is a delegate, and anyone can add to those.

**Fix.** It searches only the accounts that the member owns, or all for an operator. The clients' lists of accounts carry a warning of the same trap.

**Test.** `TestFindIsNotFooledByAnUnaskedDelegation`.

**Cost.** A delegate must name the account.
