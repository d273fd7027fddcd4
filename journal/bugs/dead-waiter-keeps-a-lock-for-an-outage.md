# A dead waiter kept a lock for a whole outage

**Kind:** hang. **State:** partly fixed. **Found by:** a tester of the fix for [turn-runs-out-during-a-cut](turn-runs-out-during-a-cut.md).

**How it showed.** One shard of two died, and with it the door of a dead waiter. Its turn came on the live shard. The live waiter behind it was not served in 75 s, and a payment from that account timed out.
With about 75,000 such waiters a replica wrote about 26 MB/s. And a waiter that came back late had used up its maximum hold.

**Cause.** A lease whose waiter could not be heard was prolonged twice a second, with no bound.

**Fix.** No lease is prolonged to more than 30 s beyond its firm 6 s: the cut of the first bug, and a grace period in which to find a door. Leases that run out in turn share their firm time, so they share this bound.
A lease is logged and prolonged only when less than half of it, or less than 1.5 s, is left, and never once it has reached the bound. When a prolonged lease is accepted, its time starts again.
On real processes, the live waiter was then served after 36 s, and the payment committed.

**Test.** `TestADeadCrowdSharesOneBoundOnItsTurns` and `TestALateLeaseRunsFromItsAcceptanceAndItsHoldFromItsGrant` in `internal/node/leader`. `TestATurnOutlastsALongCut`, `TestADeadWaiterCostsOnlyItsLeaseInACut` and `TestAWaiterThatLeavesASoundDoorKeepsItsPlaceInACut` show what is left, and are expected to fail.

**Tried and dropped.** On paper: a bound from each grant, which a dead crowd would cost once each.
Starting the maximum hold again too: that counts from the grant, and seed 378771975121 broke the simulator's rule for it. So a waiter that comes back late has less of its hold.

**Cost.** The leader cannot tell a dead waiter from one that is cut off, so two promises conflict, and each is still broken. A live waiter loses its turn in a cut that outlasts the bound, or what those before it have left of the bound.
One that [leaves a door which the leader still hears](waiter-dropped-when-its-door-returns-in-a-cut.md) is dropped like a dead one.
A dead one costs up to 36 s, or its lease if that is longer. Each dead one behind it costs its own lease while the outage lasts, as it did before leases were prolonged.
Prolonging has since been [replaced](../turns.md), with the same bound, and nothing is logged for a waiter that cannot be heard.

**Why the rest has no fix.** Assume that a terminal may vanish for ever, that a cut may last any time, and that servers learn of a waiter only by messages. Take a waiter whose turn has come, with a live one behind it.
In one run it is dead. In another it is alive, and cut off for longer than a time *t*. The leader's side sees the same in both until then. If it passes the lease on by *t*, a live waiter loses its turn. If it does not, a dead one has kept the lock for *t*.
That holds for every *t*, so the first two tests cannot both pass, and only the bound can be chosen.

The third test could pass by itself, if no silence counted while half of the servers are unheard. That was built, and dropped: a dead waiter at a sound door then stayed for the whole outage, which `TestAWaiterIsNotBlamedForADoorThatIsCutOff` forbids. The leader sees the same in those two runs as well.
