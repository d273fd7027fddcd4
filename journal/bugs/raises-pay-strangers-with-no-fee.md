# A member pays anyone with no fee, by raising one hold again and again

**Kind:** security (a control is dodged). **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P137; docs/rules.md, "no terminal can dodge them". P613 spares a fee for one obligation, not for new recipients.
**Takes:** one terminal of a member that owes a fixed fee. No fault or accomplice.

**How it showed.** Expected: each payment to a new recipient pays the fee, or aborts as `requirement_unmet`.
Got: the member pays 0.30 once, on a hold between two accounts of its own. It raises that hold with any stranger as the *other credit*, captures all but a cent, and repeats. Five members got 100.00 each, and the fee's account nothing. Each raise renews the deadline, so it never ends.

**Cause.** `checkRaise` (internal/shard/commit/raises.go:115) fixes only the first credit. `Unmet` (internal/base/domain/requirement.go:80) then counts the old fee for whatever else a raise credits.

**A fix to try:** count earlier captures only if the raise's other credits are required fees, or unpaid ones of its hold.
**Same mistake:** raise-passes-a-tills-lowered-limit.

**Test.** [Its script](../../internal/lab/bugs/testdata/raises-pay-strangers-with-no-fee/run) is expected to fail. Its finder saw it in 3 of 3. The control, outright payments, passed 2 of 2.
