# After a fee's account has moved, a second raise owes the whole fee again

**Kind:** promise. **State:** fixed. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P613: once captures have paid a required fee, a raise "owes only `basis_points` of what it adds".
**Takes:** plain use: a fee with a percentage, a move of its account, and two raises with a capture between.

**How it showed.** Expected: a raise that adds 10.00, with 0.10 for a fee of 0.30 and 1%, is authorised, as the first such raise after the move was.
Got: `requirement_unmet`. It goes through only with 0.50, so all that the old account was paid is paid again.

**Cause.** `withFormer` (internal/base/domain/requirement.go:93) forgets what a former account was paid as soon as the present one has been paid anything. The first raise's own share does that. It is what the fix of moved-fee-makes-a-raise-pay-again left.

**Fix.** From version 4 a hold records, for each member whose fee it has met, what has been paid towards that fee, whichever account took it (`metFee`, internal/shard/commit/fees.go). A credit that was no fee when the hold was judged does not count.
A hold with no such record, from an earlier version or from before the requirement, counts the sum of what it paid to the present account and the former ones.

**Cost.** Five numbers in an open hold's row for each such member.

**Test.** `TestEveryRaiseCountsAFeeThatHasMoved`, `TestACreditToAFormerFeesAccountIsNoFee`, and `TestNoRaiseGetsRoundAFeeOrALimit`, which must find this bug under version 3's rules.
