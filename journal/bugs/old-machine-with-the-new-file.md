# A moved server was of no use while its old machine ran with the new cluster file

**Kind:** hang. **State:** fixed. **Found by:** a tester of the fix for [old-machine-returns-after-a-move](old-machine-returns-after-a-move.md), by reading.

**How it showed.** With processes. Server 1 of three was moved. Its old machine was started again with the new count of moves, against step 1 of [the procedure](../../docs/deployment.md#replacing-a-machine).
With one other replica killed as well, no payment committed in 10 s, in three runs of three.

**Cause.** The count was all that told the two machines apart, and it came from the cluster file. A server listens on all its interfaces, so it does not notice that the file names another host.

**Fix.** The count is in the certificate that `move` issues, which goes only to the new machine. Each server remembers the highest that it has seen, and refuses a lower one even while the new machine is down.

**What it does not cover.** A server that has restarted since it last met the new machine lets the old one in, until the new one returns and displaces it.

**Test.** `TestAMovedServerCountsThoughItsOldMachineHasTheNewClusterFile` in `internal/server`.

**Tried and dropped.** On paper: keeping the count in the data folder. If the disk is moved with the server, the old machine starts on an empty folder, has the higher count, and shuts the true one out.
Refusing to start unless the file's host is one of the machine's own would shut out sound servers behind address translation.

**Cost.** None: the greeting has lost its four bytes.
