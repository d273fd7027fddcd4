# Through Node's call, a null amount captured a whole hold

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** The payer was charged all of 100.00.

**Cause.** The client took null for a field that was left out.

**Fix.** It refuses null for any amount, as the JSON API does.

**Test.** "null takes no whole hold, and pays nothing outright or again" in the Node client.

**Cost.** A program must leave such a field out.
