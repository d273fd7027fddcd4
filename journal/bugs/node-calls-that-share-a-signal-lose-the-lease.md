# Node's calls took quadratic time if they shared a signal

**Kind:** crash or hang. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** Starting 40,000 payments with `lease.signal` took 18 to 47 s, and lost the lease.

**Cause.** Each call added a listener, and Node walks a signal's list at each addition.

**Fix.** [One listener for each signal](../keeping-leases.md#node-keeps-its-event-loop-free), and a burst is sent over several turns.

**Test.** "calls that share a signal…" and "a burst of calls…" in `sdk/node/test/leases.test.ts`.
