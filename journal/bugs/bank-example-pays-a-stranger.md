# The banks' example gateways let an order's money go to a stranger

**Kind:** money moved without consent. **State:** fixed. **Found by:** a tester, following [docs/banks.md](../../docs/banks.md).

**How it showed.** The bank had approved an order of 100 cents for a shop. A payment with that reference gave the shop 1 cent and a stranger 99. Both gateways said yes, and it committed.
Any member that knew or guessed the reference could have proposed it.

**Cause.** They compared the debit with the order, but asked of the payee's credit only that it be positive.

**Fix.** The payee's credit must be the order's whole amount, in its currency.

**Test.** `TestABanksGatewaySignsOnlyWhatTheBankApprovedWhicheverDoorIsKilled`, in `examples`.

**Cost.** The examples refuse a fee that comes out of the payee's credit. A bank that allows one must record it with the order.

**Still so.** An order names no proposer, and serves one payment. So a stranger who knows its reference can use it up with a payment that aborts. No money moves.
