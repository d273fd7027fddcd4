# A bank's gateway held up a rotation

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** `keys --until terminals` never succeeded while either example ran.

**Cause.** They read the files only to connect, as api.md advised, and a connection that polls is never replaced.

**Fix.** They connect again when the files change, and the page says so.

**Test.** `TestABanksGatewayTakesUpItsRenewedCertificate` in `examples`.

**Cost.** Two small files are read for each call.
