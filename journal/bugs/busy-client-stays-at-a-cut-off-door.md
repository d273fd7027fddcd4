# A busy client's other calls never left a door that was cut off from their shard

**Kind:** broken promise (a minority's fault stops nothing for long). **State:** fixed. **Found by:** a tester of the fix for [busy-waiter-stays-at-a-cut-off-door](busy-waiter-stays-at-a-cut-off-door.md).

**How it showed.** By reading, and then in a script. A door refuses an `Acquire`, a `Release`, a `Vote` or a `Pay`, since it reaches no leader of that shard, and answers other calls. The client asks there for as long as the cut lasts.

**Cause.** That fix covered only `Await` and `Renew`.

**Fix.** In both clients, any call that a door has refused so for 3.5 s moves the client. The shard may be down, so the next such move is at least 7 s later, and that doubles up to 56 s.
There is no such wait at a door that has turned away more calls than it has answered, since a move may land on the wrong side of the cut.

**Test.** `internal/clientcore/testdata/detours.txt`, which both clients run.

**Tried and dropped.** On paper: the waiters' rule for every call. Each gateway would reconnect every few seconds for as long as a shard is down. Counting calls that timed out at the door: overload causes those, and handshakes add to it.

**Cost.** While a shard is down, a busy client that calls it reconnects for nothing, four times in the first minute and about once a minute after that. It may land at a door that reaches only that shard, and stay for 3.5 s.
A call that meets several such doors in a row waits longer at each. No format changed.
