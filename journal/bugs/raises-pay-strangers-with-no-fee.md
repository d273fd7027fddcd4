# A member pays anyone with no fee, by raising one hold again and again

**Kind:** security (a control is dodged). **State:** fixed. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P137; docs/rules.md, "no terminal can dodge them". P613 spares a fee for one obligation, not for new recipients.
**Takes:** one terminal of a member that owes a fixed fee. No fault or accomplice.

**How it showed.** Expected: each payment to a new recipient pays the fee, or aborts as `requirement_unmet`.
Got: the member pays 0.30 once, on a hold between two accounts of its own. It raises that hold with any stranger as the *other credit*, captures all but a cent, and repeats. Five members got 100.00 each, and the fee's account nothing. Each raise renews the deadline, so it never ends.

**Cause.** `checkRaise` (internal/shard/commit/raises.go:115) fixes only the first credit. `Unmet` (internal/base/domain/requirement.go:80) then counts the old fee for whatever else a raise credits.

**Fix.** From version 4, what a raise pays to an account that its hold has nothing left for is a new payment (`paysAnew`, internal/shard/commit/fees.go). The raise owes the fixed amount again, and at least the whole fee on that part.
A raise of that raise owes the same for as long as it keeps the recipient, and the first capture spends the earlier fee.

**Options that lost.**

- Spare every account that the hold's terms name, even once it is paid. A member would keep one hold for each 14 of its suppliers, and pay them every month for one fixed fee.
- Make the whole raise a new payment. A tip for a new account would pay the percentage again on money that had borne it.
- Refuse new accounts in a raise. That breaks programs which owe no fee.

**Cost.** A raise that pays another credit a second time owes the fixed fee again, however honest it is. `Raise` in the clients never does that. An open hold keeps five numbers for each member whose fee it has met.

**Test.** `TestARaiseOwesTheFeeForANewRecipient` and those beside it, each with a hold from version 3 too. `TestNoRaiseGetsRoundAFeeOrALimit` plays a hostile till from fixed seeds, and must find this hole under version 3's rules.
