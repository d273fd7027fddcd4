# A moved server was of no use while its old machine ran

**Kind:** hang. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A server of three was moved, and its old process was started again, against step 1 of [the procedure](../../docs/deployment.md#replacing-a-machine). Payments went on. With one other replica killed as well, none committed
in 10 s if server 1 or 2 had been moved. They went on once that replica was back. In three runs, one for each server, none of 7,609 committed payments was lost.

**Cause.** Both machines have a good certificate for that server, and dial those with higher numbers. Each takes the connection from the other, sees the other's incarnation, and rejoins. A rejoin needs both the other replicas.

**Fix.** `move` counts each server's moves in the cluster file, and a server gives the count that it started with when it connects. A connection does not displace one with a higher count. The refusal is logged.
A tester then found that servers which had dialled the old machine before the move stayed with it, and one kill stopped the shard in 8 runs of 8. So a server now ends a connection that it dialled, once the cluster file has another address.

**What it does not cover.** While the new machine is down or cut off, the old one is let in as before. The new one displaces it on its return, and rejoins. A move that is made by editing the file is not counted, and an old machine that is given the new file [has the same count](old-machine-with-the-new-file.md).

**Test.** `TestAMovedServerCountsThoughItsOldMachineHasReturned`, with processes, `TestAnOldMachineDoesNotDisplaceAMovedServer` and `TestAServerThatIsMovedWhileItsOldMachineRunsIsDialledAtTheNewOne`.
The first waits until the old machine answers, and fails if it stops.

**Tried and dropped.** On paper: having `move` revoke the old certificates, which would void every receipt that the server has signed. Refusing a peer that calls from another address than the cluster file's would shut out sound servers behind address translation.
Refusing every count below the cluster file's would shut out a server that is the only one of its number, if it had not been restarted since a move.

The count has since gone from the greeting into the certificate, which mends the first and the last of those.

**Cost.** A field in the cluster file, and four bytes in the greeting. So the framing is 5, and servers of earlier builds cannot connect to these.
