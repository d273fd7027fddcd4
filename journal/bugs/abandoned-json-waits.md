# JSON waits outlived their connections

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** One terminal posted `Status` with `wait`, sent one more byte, and hung up, 2,100 times. The door went on serving them all.

**Cause.** JSON calls were not counted as open. And net/http stops watching a connection once it has a byte of the next request, so their contexts never ended.

**Fix.** JSON and gRPC are admitted by the same function. A request's context ends when the door drops its connection, and its bytes are in [the one account](../door-memory.md).
A wait whose caller hangs up in that way still lasts until its payment ends or newer connections displace its own, so a terminal can leave eight.

**Test.** `TestAJSONWaitIsCountedAndEndsWithItsConnection`, `TestAbandonedJSONWaitsEnd`, and the drill's `abandon`.

**Cost.** A JSON path must be exact: one with doubled slashes is no longer redirected.
