# A busy client's other calls never left a door that was cut off from their shard

**Kind:** broken promise (a minority's fault stops nothing for long). **State:** fixed. **Found by:** a tester of the fix for [busy-waiter-stays-at-a-cut-off-door](busy-waiter-stays-at-a-cut-off-door.md).

**How it showed.** Two shards of four were cut off from each other for 35 s. 36 clients at the doors of one paid on both, and held a lease on their own. The payments on the other shard of all but the quietest six waited for the whole 35 s, although six doors reached it.

**Cause.** A client left a door only if it gave no useful answer at all, or for an `Await` or a `Renew`.

**Fix.** In both clients, the main stream stays, and a *side stream* to another server carries the calls that it refuses. It is opened when a door has refused calls for 1.5 s and served others meanwhile. It never listens, so invitations come as before.
A call tries the main stream first, and then the two by turns. If the side stream refuses too, it is replaced at the pace at which an idle client would move, and it is closed 30 s after the last refusal.
The slowest of those payments then took 5.5 s in one run, and 9.4 s in another. If the cut was one way only, it took 11.1 and 11.9 s.

**Test.** `internal/clientcore/testdata/reach.txt`, which both clients run. `TestABusyClientLeavesADoorThatIsCutOffFromACallsShard` and `TestADeadShardCostsABusyClientFewHandshakes`.

**Tried and dropped.** Letting any call that a door had refused so for 3.5 s move the client. If it was the shard that was cut off, and not the door, that took clients to
the shard's own doors, and away from all the others: [detour-leaves-the-sound-shards](detour-leaves-the-sound-shards.md).
Opening a side stream only after a useful answer: two doors that cannot hear each other swapped a listener to and fro each second, so that it had none, and a payment waited 30 s. A swap now counts too. Its script showed that Node, unlike Go, kept its doubt of a stream that it had swapped back to, and it no longer does.
On paper: counting calls that timed out at the door, other than an `Await` or a `Renew`. Overload causes those, and handshakes add to it.

**Cost.** While a shard is down for everybody, a busy client with calls for it holds one more connection, and replaces it for nothing: after 1.5 s, then twice as long each time, up to 24 s.
With a shard's majority killed for 35 s, 36 such clients dialled 185 times, against 14. Waiters dialled as often as before: 652 times against 646.
A call that the side stream carries has first been refused by the main one. There is only one side stream, so a client cannot use three sides of a cut at once.
A shard that is cut off from *all* other servers may not be found while the cut lasts, except by an `Await` or a `Renew`. No format changed.
