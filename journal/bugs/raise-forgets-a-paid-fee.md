# After 16 other credits, a raise owes a paid fee again

**Kind:** promise. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P613: once captures have paid a required fee, a raise "owes only `basis_points` of what it adds".
**Takes:** plain use, though rare: a fixed fee, and raises whose captures pay 16 other accounts in all.

**How it showed.** Expected: the first capture has paid the fee of 0.30, so later raises owe none. The first two owe none.
Got: the third aborts as `requirement_unmet`. With the whole fee again, it is authorised.

**Cause.** `PaidOut.Plus` (internal/base/domain/paidout.go:25) keeps totals for the newest 16 accounts. The fee's account is the oldest, so it is dropped, and `paidBy` (requirement.go:156) finds nothing paid.

**A fix to try:** never drop an account that a requirement names, or note on the hold which fees have been met.

**Test.** [Its script](../../internal/lab/bugs/testdata/raise-forgets-a-paid-fee/run) is expected to fail. Its finder saw it in 3 of 3. The control, with 15 other accounts, passed 2 of 2.
