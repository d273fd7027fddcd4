# One call for a cut-off shard took a client away from all the sound ones

**Kind:** broken promise (payments that avoid a dead shard go on). **State:** fixed. **Found by:** a tester of a first fix for [busy-client-stays-at-a-cut-off-door](busy-client-stays-at-a-cut-off-door.md).

**How it showed.** One shard was cut from the other servers for 35 s, but not from terminals. 72 clients, in clusters of two and four shards, held a lease and paid on another shard, and waited for a lock on that one.
57 lost their leases, 13 lost their places, and payments took up to 34 s. Under that first fix, clients that only read an account there fared as badly.

**Cause.** The refused call moved the client until it found a door of that shard. There that call succeeded again and again, so the client stayed, although all its other calls were refused. One stream cannot serve both sides of a cut.

**Fix.** No call moves a busy client's main stream any more. [A side stream](busy-client-stays-at-a-cut-off-door.md) looks for the waiter's door, at the 1.5 s a door that the leader counts on.
While it serves the waiter, it stays there, unless an `Await` or a `Renew` has been refused at both doors for 3.5 s, and a lull in other calls does not move the main stream.
A client with few other calls may still move to that shard's door before it has a side stream. Then the side stream carries the other calls.
If a standby then takes over across the cut, the side stream first tries the server that was left.
None of the 72 then lost a lease or a place. The slowest payment took 0.41 s for those that paid twice a second, and 2.9 s for those that paid every 5 s.

**Test.** `reach.txt` in `internal/clientcore/testdata`, which both clients run, and `TestAWaiterDoesNotKeepItsClientsPaymentsAtACutOffDoor`.
That test's first form took it for granted that the main stream moves. It now plays the doors, and times the payments and the waiter.

**Tried and dropped.** Undoing the move for calls other than an `Await` or a `Renew` cured only the readers.
A side stream that always took servers in turn: of 288 quiet waiters with standbys, 9 lost their places after such a swap. With the try out of turn, none did in either of two runs.
On paper: leaving such a door again when it refuses other calls. The leader hears that door, so it would count the waiter's silence and drop it, which breaks Fairness. Never moving for a waiter breaks it too.

**Cost.** That of the side stream. It carries calls and not invitations: see [listener-stays-at-a-cut-off-door](listener-stays-at-a-cut-off-door.md).
