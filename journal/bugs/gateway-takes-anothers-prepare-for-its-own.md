# The example gateway took another's prepared transaction for its own

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** Two theatres had their databases on one PostgreSQL server, and voted on one payment. The second said yes without looking at its seats, and was paid for one that it had sold.

**Cause.** A transaction's name had only the payment's id and digest, and names are shared by a whole server.

**Fix.** The name has the gateway's account too.

**Test.** `TestAGatewayDoesNotTakeAnothersPrepareForItsOwn`.

**Cost.** A gateway does not find the transactions that its earlier build left prepared.
