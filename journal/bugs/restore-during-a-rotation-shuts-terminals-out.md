# A restore early in a rotation made a cluster that no terminal trusted

**Kind:** hang. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** The authority was rotated, and the cluster was restored before the terminals had the new `ca.pem`, which may take weeks. Every server was then refused as "signed by unknown authority",
so members could not propose their lost payments again. `move` and `revoke-server` did the same to one server.

**Cause.** All three issued from the newest authority, which is the rotation's third step. The old key had been destroyed at the first.

**Fix.** The folder keeps the old key until `tollgate renew` has renewed all the servers. Until then only that command issues a server's certificate from the new one.

**Test.** `TestServersKeepToTheOldAuthorityUntilTheyAreRenewed`.

**Cost.** The old key lasts longer, beside the new one, in a time when it is still trusted anyway.
