# A hung read of the bundle stops a door

**Kind:** hang. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P9; ARCHITECTURE.md, "The door's side never touches a disk, so callers are answered even when disks stall".
**Takes:** an ordinary fault: the disk or mount that has the bundle hangs. A FIFO in place of key.pem stands for that. Several servers may share such a mount.

**How it showed.** Expected: the server goes on with the credentials that it has. Got: no handshake ends.

**Cause.** `Keeper.Current` (internal/server/identity/keeper.go:68) reads three files each second, under the lock that every handshake takes. By reading, the poller takes it too, for each welcome.

**A fix to try:** read them on a goroutine of their own, and publish the result. Look for other files that the door's side reads.

**Test.** [Its script](../../internal/lab/bugs/testdata/hung-bundle-stops-a-door/run) is expected to fail. Its finder saw it in 3 of 3. The control pays.
