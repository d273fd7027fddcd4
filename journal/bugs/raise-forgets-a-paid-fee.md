# After 16 other credits, a raise owes a paid fee again

**Kind:** promise. **State:** fixed. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P613: once captures have paid a required fee, a raise "owes only `basis_points` of what it adds".
**Takes:** plain use, though rare: a fixed fee, and raises whose captures pay 16 other accounts in all.

**How it showed.** Expected: the first capture has paid the fee of 0.30, so later raises owe none. The first two owe none.
Got: the third aborts as `requirement_unmet`. With the whole fee again, it is authorised.

**Cause.** `PaidOut.Plus` (internal/base/domain/paidout.go:25) keeps totals for the newest 16 accounts. The fee's account is the oldest, so it is dropped, and `paidBy` (requirement.go:156) finds nothing paid.

**Fix.** From version 4 [a hold records the fees that it has met](second-raise-pays-a-moved-fee-again.md), so other credits cannot push them out. The list of 16 accounts serves only a hold that has no such record.

**Cost.** None beyond that record.

**Test.** `TestAPaidFeeIsRememberedHoweverManyAccountsArePaid`. The finder's script no longer gets so far: its raises pay new sellers with no fixed fee, which was [itself a hole](raises-pay-strangers-with-no-fee.md).
Now each such raise credits the fee's account, so only a former one could leave the list. The test, and a copy of the script, therefore move the fee first. The old rules fail both at the second raise, as in [the bug of moved fees](second-raise-pays-a-moved-fee-again.md).
