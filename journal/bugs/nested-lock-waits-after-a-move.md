# After a move, a nested lock waited for itself

**Kind:** hang. **State:** fixed. **Found by:** a tester of the clients, by reading.

**How it showed.** Server 1 got a new address while a job ran under `tollgate lock`. A lock on the same resource inside that job was no longer known to be nested.

**Cause.** The first server's address told one cluster from another.

**Fix.** The cluster's id in the caller's certificate does.

**Test.** `TestANestedLockIsRefusedThoughTheFirstServerHasMoved` in `cmd/tollgate`.

**Cost.** None.
