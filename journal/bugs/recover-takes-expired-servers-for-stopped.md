# recover took servers with expired certificates for stopped

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** Step 1 was done while all the old servers ran, and went on confirming payments.

**Cause.** Any failed handshake counted as a stopped server.

**Fix.** A door that shows the cluster's certificate runs, whatever is wrong with that. One that takes the connection and shows none may be paused, and is refused too, unless the operator gives `--stopped`. Removed servers are asked as well.

**Test.** `TestRecoverTakesNoServerThatTakesConnectionsForStopped`.

**Cost.** Where a proxy takes the connections of stopped servers, `recover` needs `--stopped`.
