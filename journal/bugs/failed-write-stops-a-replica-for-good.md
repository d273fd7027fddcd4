# A replica whose disk was full for a while never runs again by itself

**Kind:** hang. `status` shows it, and the runbook says to restart the server. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P414 ("runs again once there is room"), P22.
**Takes:** an ordinary fault: a disk that stays full for about 15 s, while another replica of the server still runs.

**How it showed.** Expected: once there is room, the replica serves again.
Got: 45 s later, and after a SIGHUP, it is still stopped: "It cannot let go of its folder". A shard's disks fill together, so each of its servers may need a restart by hand.

**Cause.** the server's own retries bring it about. Each opens Pebble on the full disk, and the second or third fails to write a new manifest. `halt` (internal/node/store/failure.go:97) then blocks for ever. `awaitClosing` (internal/server/replica.go:111) ends the server only if all its other replicas have stopped.

**A fix to try:** try again only when the disk has room. For a manifest that fails in mid-run, hand over and exit. The script restarts a server that exits.

**Test.** [Its script](../../internal/lab/bugs/testdata/failed-write-stops-a-replica-for-good/run) is expected to fail. Its finder saw it in 4 of 4. The control, with room before the first retry, passed 2 of 2.
