# Node's acquire went on with another lock if its caller reused the object

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients, by reading.

**How it showed.** A waiter for account 7 sent its next `Await` for account 8.

**Cause.** `acquire` and `Lease` kept the caller's own object.

**Fix.** They keep a copy.

**Test.** "a waiter keeps to the lock that it asked for" in the Node client.

**Cost.** None.
