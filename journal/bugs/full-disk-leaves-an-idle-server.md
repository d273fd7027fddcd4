# A server whose replicas had all filled its disk never came back by itself

**Kind:** hang. **State:** fixed, once no other replica runs. **Found by:** a tester, who filled the disk of a server with two replicas, under load.

**How it showed.** Both stopped, and still "cannot let go" 45 s after there was room again. The server ran on, so its supervisor did nothing. A shard's disks fill together, so each server would have needed a restart by hand.

**Cause.** Pebble does not return from a failed write of its manifest. A server with one replica exits. One with several stayed up for the others' sake, though none was left.

**Fix.** It exits if one cannot close for 10 s, and all the others have stopped too.

**What it does not cover.** While another replica runs, the operator must still restart the server, as its health problem says.

**Test.** `TestAReplicaThatCannotCloseEndsItsServerOnceNoOtherRuns` in `internal/server`.
