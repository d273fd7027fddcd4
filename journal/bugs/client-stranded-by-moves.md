# A connected client never learnt of moves, and was stranded when its own server moved last

**Kind:** hang. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** With processes. Six servers were stopped and moved one by one, by [the procedure](../../docs/deployment.md#replacing-a-machine). A client that had stayed at the last of them
then dialled the six old addresses for ever, in three runs of three. In one run with paying clients, one of four was stranded, and all 61 of its later payments were refused.

**Cause.** Addresses came only in a stream's first batch. A door sent none when its cluster file changed.

**Fix.** A door sends another welcome on each stream whose last had other addresses. It looks every 5 s, and before it asks everyone to leave. The Go and Node clients take only the addresses from it.
A client with `OnlyThese` may then have no address left for a standby that it had planned, and opens none. With the fix the tester's client followed the moves, also with the last two in the other order, and with SIGKILL for SIGTERM: one run each.

**Test.** `TestADoorTellsItsTerminalsOfAMove` and `TestATerminalHearsOfAMoveOnceAndBeforeItLeaves` in `internal/server/door`, `TestAClientLearnsAddressesFromALaterWelcome` in `client`,
and `internal/clientcore/testdata/addresses.txt`, which both clients run.

**The fix crashed Go clients at first.** A tester of it found that 8 of 20 commands died while one of three servers was drained. The Go client hears a stream's first batch twice, and one that says leave has left the stream with no welcome to update.
Such a stream now learns nothing: `TestAClientGoesOnFromAServerWhoseWelcomeSaysLeave`. With that, 148 of 150 Go and Node clients followed the moves of every server. The other two were idle, and away for all of them.

**Tried and dropped.** On paper: sending the streams away after a move would make every terminal reconnect for each server that moves. Addresses only with `leave` would miss a server that is killed.

**Cost.** The protocol changed: a `welcome` may come again. Each move costs one batch on every stream, which was not measured. A terminal that restarts, or is away for all of the moves, still needs a current address in its `Servers`.
The procedure now says so. The load generator's client ignores a later welcome.
