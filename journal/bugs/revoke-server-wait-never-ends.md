# The wait that `revoke-server` printed could never end

**Kind:** a hang in a documented procedure (P104). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** Step 1 ended with `keys --until copied`, which failed with "server 1 is down" for as long as it was given. It did not say whether the others had the file.

**Cause.** The wait needs every server, and the revoked one counts as down until step 2 gives it its new key. The wait named only the first server with any problem.

**Fix.** The wait is printed after step 2, and plain `tollgate keys` under step 1. The wait names a server with an old `ca.pem` before one that is down.

**Test.** `TestTheWaitOfARevocationComesAfterTheServersNewStart` and `TestAServerThatIsDownHidesNoneWithAnOldTrustFile`.

**Tried and dropped.** On paper: letting the wait pass over servers that are down. One of them may come back with the old file.

**Cost.** None.
