# In Node, a freeze closed an account for good

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** An object of controls was given `closing` for a second account, and the first closed too. A private pool was shared, and a watcher was told of another lock.

**Cause.** `setControls`, `declarePool`, `watch`, `captureMore`, `raise` and `freshId` read their arguments after an await.

**Fix.** Every argument is [checked and copied in one place](../client-arguments.md), before its method runs.

**Test.** "… goes by its arguments as they were", for each method, in `sdk/node/test/arguments.test.ts`.
