# A shard that was cut off from other servers dropped live waiters

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** a tester of the fix for [paused-leader-drops-waiters](paused-leader-drops-waiters.md).

**How it showed.** One shard of three was cut off from the other two for 8 s. Of 30 waiters for one of its locks, which never stopped asking, 7 were told `not_waiting`.

**Cause.** The shard kept its majority, so its leader went on counting silence. A client spends 1.5 s at each door that cannot reach the leader, and six of the nine could not.

**Fix.** A leader notes the door through which it last heard each waiter. While it cannot hear that door, the waiter's grace period starts again, [up to 18 s in all](stalls-keep-dead-waiters.md).
While it cannot hear half of the servers, there is no such limit, and the same goes for waiters that it has yet to hear in its term. Then none of the 30 was dropped, even by a cut of 25 s.

**Test.** `TestAWaiterIsNotBlamedForADoorThatIsCutOff` in `internal/node/leader`.

**Cost.** A waiter that dies with its door stays for 18 s, or for as long as half of the servers are out of reach. No format changed.
