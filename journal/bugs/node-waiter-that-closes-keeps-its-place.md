# A client that gave up on a lock and closed left it blocked

**Kind:** crash or hang. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** The next waiter waited 6 s, or a whole lease. In both clients, a release under the lease's own context was never sent.

**Cause.** Closing dropped the withdrawal before it was written, and a release went by its caller's context.

**Fix.** [Releases run by themselves](../keeping-leases.md#releases-run-by-themselves), and closing waits for them.

**Test.** `client/tidying_test.go`, and "close ends every call at once…" in `sdk/node/test/leases.test.ts`.
