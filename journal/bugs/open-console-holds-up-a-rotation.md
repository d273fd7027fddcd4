# An open console held up a rotation

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the operators' tools.

**How it showed.** `keys --until terminals` never succeeded.

**Cause.** The console's channels read the files only when they connected.

**Fix.** `LastingGRPCCredentials` closes a connection when the files change, and the channel makes another.

**Test.** `TestAnOpenConsoleTakesUpItsRenewedCertificate` in `internal/ops/console`.

**Cost.** The page may show a server as down for one refresh.
