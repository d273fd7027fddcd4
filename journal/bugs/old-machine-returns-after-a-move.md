# A moved server is of no use while its old machine runs

**Kind:** hang. **State:** open. **Found by:** a tester of the operator's tools.

**How it showed.** A server of three was moved, and its old process was started again, against step 1 of [the procedure](../../docs/deployment.md#replacing-a-machine). Payments went on. With one other replica killed as well, none committed
in 10 s if server 1 or 2 had been moved. They went on once that replica was back. In three runs, one for each server, none of 7,609 committed payments was lost.

**Cause.** Both machines have a good certificate for that server, and dial those with higher numbers. Each takes the connection from the other, sees the other's incarnation, and rejoins. A rejoin needs both the other replicas.

**Fix.** None yet.

**Test.** `TestAMovedServerCountsThoughItsOldMachineHasReturned` is expected to fail.

**Tried and dropped.** On paper: having `move` revoke the old certificates, which would void every receipt that the server has signed. Refusing a peer that calls from another address than the cluster file's would shut out sound servers behind address translation.
