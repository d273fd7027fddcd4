# A null time to capture made a hold an outright payment

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** JavaScript wrote NaN as null, and 100.00 was paid at once.

**Cause.** Only amounts were checked for null.

**Fix.** JSON and the Node client refuse null for `capture_within_ms` and `once_within_ms`.

**Test.** `TestANullTimeDoesNotPayOutrightOrAgain` in `internal/server/wire`, and "null takes no whole hold, and pays nothing outright or again" in the Node client.

**Tried and dropped.** On paper: refusing null for every number. A null `vote_timeout_ms` moves no money, so programs would break for nothing.

**Cost.** A program that writes null for what it lacks must leave those two out.
