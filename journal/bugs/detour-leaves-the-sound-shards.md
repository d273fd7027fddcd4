# One call for a cut-off shard took a client away from all the sound ones

**Kind:** broken promise (payments that avoid a dead shard go on). **State:** partly fixed. **Found by:** a tester of the fix for [busy-client-stays-at-a-cut-off-door](busy-client-stays-at-a-cut-off-door.md).

**How it showed.** One shard was cut from the other servers for 35 s, but not from terminals. Clients held a lease and paid on another. Of 18 that also read an account of the cut-off shard, 7 to 14 lost their leases, and payments took up to 27 s.
Clients that waited for a lock there fared as badly.

**Cause.** The refused call moved the client until it found a door of that shard. There that call succeeded again and again, so the client stayed, although all its other calls were refused.

**Fix.** The move for a call other than an `Await` or a `Renew` is undone. Then none of 36 such readers lost its lease, and their slowest payment took 27 ms.

**Test.** `internal/clientcore/testdata/detours.txt`, which both clients run. `TestAWaiterDoesNotKeepItsClientsPaymentsAtACutOffDoor` is expected to fail.

**Still open.** A waiter still takes its client there. Of 36, 27 lost their other lease, and 26 had a payment wait over 10 s, up to the end of the cut.
Before the last fix for [busy-waiter-stays-at-a-cut-off-door](busy-waiter-stays-at-a-cut-off-door.md) those were 24 and 24, and the longest wait was the same. A first count gave 6.5 s for that, but left out payments that had not ended.
One stream cannot serve both sides of a cut. A second, for the waiter alone, has not been tried.

**Tried and dropped.** On paper: leaving such a door again when it refuses other calls. The leader hears that door, so it would count the waiter's silence and drop it, which breaks Fairness. Never moving for a waiter breaks it too.

**Cost.** [busy-client-stays-at-a-cut-off-door](busy-client-stays-at-a-cut-off-door.md) is open again. No format changed.
