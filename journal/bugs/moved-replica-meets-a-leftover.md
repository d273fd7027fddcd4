# A replica that was moved to where another had been could not start

**Kind:** crash. **State:** fixed. **Found by:** a tester, with random moves under load.

**How it showed.** Shard 0's replica was moved from server 7, and later another of that shard was moved there. The server exited, and its witnesses with it: the folder "belongs to server 1 ... not to server 2".
On a server with several replicas only that one stayed stopped. Either way the shard ran on two.

**Cause.** Both had the folder `shard-0`, and deleting the old one is up to the operator. One who did so late would have deleted the new replica.

**Fix.** From a shard's second move on, the cluster file gives the replica a new folder, such as `shard-0-move-2`.

**Test.** `TestAMovedReplicaNeverGetsAFolderThatWasLeftBehind` in `internal/server/clusterfile`.
