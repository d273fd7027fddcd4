# A busy client stayed at a door that was cut off from its lock

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** a tester of the fix for [cut-off-shard-drops-waiters](cut-off-shard-drops-waiters.md).

**How it showed.** Two shards of four were cut off from each other for 25 s. 36 clients, three at each door, waited for a lock on one, and read an account on the other five times a second.
Nine were told `not_waiting`, in both of two runs. Without the reads none was. A holder at such a door lost its lease of 10 s in the same way.

**Cause.** A client left a door only if it gave no useful answer at all. The reads succeeded, so the client stayed, and the lock's leader [excuses a door](stalls-keep-dead-waiters.md) for only 18 s.

**Fix.** In both clients, an `Await` or a `Renew` that has had only the door's own `unavailable` tries another door, whatever other calls are told. Then no waiter was dropped, and the holder kept its lease.
At each further door it waits 1.5 s, as a client with no other work does. That is the pace which the leader counts on. At first it moved the whole client, and now it takes [a side stream](detour-leaves-the-sound-shards.md).

**It came back** with [the doors' hints](../hints.md), for a cut that is one way. A door that hears a leader which does not hear it gives no hint, and any other answer called off the waiter's search.
Now only an answer to that call does, and it is sent again as soon as the client has moved. The whole client moves, and a second stream carries what the new door misses.

**Test.** `reach.txt` in `internal/clientcore/testdata`, which both clients run, and `TestABusyWaiterLeavesEveryUnheardDoor`.
`TestAWaiterLeavesEveryDoorThatIsCutOffFromItsShard` has the fourth door.

**Tried and dropped.** Moving at most three times for one call, after 3.5 s each, since the shard may be down. A waiter then stayed at a fourth such door, and lost its place.

**Cost.** A busy client that waits for a shard that is down reconnects for nothing, after each 1.5 s at a door, for as long as it waits.
No format changed.
