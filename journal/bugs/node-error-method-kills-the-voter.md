# A Node voter exited when its `error` method used `this`

**Kind:** crash (P149, P37). **State:** fixed. **Found by:** a tester of the clients, at `71c58930`.

**How it showed.** An invitation beyond its consent gave a `TypeError`, as an unhandled rejection, and the process exited.

**Cause.** The client called the method with no `this`.

**Fix.** The client now [copies its arguments](../client-arguments.md), and binds each method to its object as it does so. That was done for other bugs, before this one was reported.

**Test.** The finder's script no longer shows it, in 4 runs of 4. It has no test of its own.

**Cost.** None.
