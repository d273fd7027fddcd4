# In Node, a freeze succeeded without having been made

**Kind:** a mistake that fails open. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `setControls(7n, promise)` and `declarePool(pool, { shared_with: [] })` succeeded, and changed nothing.

**Cause.** Each picked the names that it knew, and wrote back what it had read for the rest.

**Fix.** Every argument is [checked and copied in one place](../client-arguments.md), before its method runs.

**Test.** "… refuses each slip, and sends nothing", for each method, in `sdk/node/test/arguments.test.ts`.
