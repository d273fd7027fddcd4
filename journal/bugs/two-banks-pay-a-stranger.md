# Two example banks each took one credit for their own

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** One payment debited two banks' customers, and paid the restaurant once and a stranger once.

**Cause.** [The earlier fix](bank-example-pays-a-stranger.md) asked only that some leg paid the payee.

**Fix.** The terms must have just the order's two legs.

**Test.** `TestABanksGatewaySignsOnlyWhatTheBankApprovedWhicheverDoorIsKilled` in `examples`.

**Cost.** None.
