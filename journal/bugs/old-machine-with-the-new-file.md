# A moved server is of no use while its old machine runs with the new cluster file

**Kind:** hang. **State:** open. **Found by:** a tester of the fix for [old-machine-returns-after-a-move](old-machine-returns-after-a-move.md), by reading.

**How it showed.** With processes. Server 1 of three was moved. Its old machine was started again with the new count of moves, against step 1 of [the procedure](../../docs/deployment.md#replacing-a-machine).
With one other replica killed as well, no payment committed in 10 s, in three runs of three.

**Cause.** The count is all that tells the two machines apart, and it comes from the cluster file. A server listens on all its interfaces, so it does not notice that the file names another host. The two displace each other, as before that fix.

**Fix.** None. Stop the old process.

**Test.** `TestAMovedServerCountsThoughItsOldMachineHasTheNewClusterFile` in `internal/server` is expected to fail.

**Tried and dropped.** On paper: keeping the count in the data folder. If the disk is moved with the server, the old machine starts on an empty folder, has the higher count, and shuts the true one out.
Refusing to start unless the file's host is one of the machine's own would shut out sound servers behind address translation.

**Cost.** None.
