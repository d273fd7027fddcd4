# After a fee's account has moved, a second raise owes the whole fee again

**Kind:** promise. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P613: once captures have paid a required fee, a raise "owes only `basis_points` of what it adds".
**Takes:** plain use: a fee with a percentage, a move of its account, and two raises with a capture between.

**How it showed.** Expected: a raise that adds 10.00, with 0.10 for a fee of 0.30 and 1%, is authorised, as the first such raise after the move was.
Got: `requirement_unmet`. It goes through only with 0.50, so all that the old account was paid is paid again.

**Cause.** `withFormer` (internal/base/domain/requirement.go:93) forgets what a former account was paid as soon as the present one has been paid anything. The first raise's own share does that. It is what the fix of moved-fee-makes-a-raise-pay-again left.

**A fix to try:** add up what the present and former accounts were paid. To keep out a credit that was no fee then, note which account was the fee's at each capture.
**Same mistake:** after two moves it takes the largest former account, and not their sum (read only).

**Test.** [Its script](../../internal/lab/bugs/testdata/second-raise-pays-a-moved-fee-again/run) is expected to fail. Its finder saw it in 3 of 3. The control, with no move, passed 2 of 2.
