# Node's deletePool deleted another pool

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A caller changed its `resource` object while the call ran. The pool that it then named lost its values.

**Cause.** The request was built after the version had been read.

**Fix.** Every argument is [checked and copied in one place](../client-arguments.md), before its method runs.

**Test.** "deletePool goes by its arguments as they were" in `sdk/node/test/arguments.test.ts`.
