# A dead waiter kept a lock for a whole outage

**Kind:** hang. **State:** partly fixed. **Found by:** a tester of the fix for [turn-runs-out-during-a-cut](turn-runs-out-during-a-cut.md).

**How it showed.** One shard of two died, and with it the door of a dead waiter. Its turn came on the live shard. The live waiter behind it was not served in 75 s, and a payment from that account timed out.
With about 75,000 such waiters a replica wrote about 26 MB/s. And a waiter that came back late had used up its maximum hold.

**Cause.** A lease whose waiter could not be heard was prolonged twice a second, with no bound.

**Fix.** No lease is prolonged to more than 30 s beyond its firm 6 s: the cut of the first bug, and a grace period in which to find a door. Leases that run out in turn share their firm time, so they share this bound.
A lease is logged and prolonged only when less than half of it, or less than 1.5 s, is left, and never once it has reached the bound. When a prolonged lease is accepted, its time starts again.
On real processes, the live waiter was then served after 36 s, and the payment committed.

From version 4 a waiter that is passed over [keeps its place](../turns.md#setting-a-waiter-aside). It is dropped only after 6 s of silence that the shard could have heard.

**Test.** `TestADeadCrowdSharesOneBoundOnItsTurns`, `TestALateLeaseRunsFromItsAcceptanceAndItsHoldFromItsGrant`, `TestATurnOutlastsALongCut` and `TestAWaiterThatLeavesASoundDoorKeepsItsPlaceInACut` in `internal/node/leader`, the story `waiters-aside`, and `TestWaitersKeepTheirPlacesThroughLongCuts`.
`TestNobodyOvertakesAWaiterInALongCut` and `TestADeadWaiterCostsOnlyItsLeaseInACut` show what is left, and are expected to fail.

**Tried and dropped.** On paper: a bound from each grant, which a dead crowd would cost once each.
Starting the maximum hold again too: that counts from the grant, and seed 378771975121 broke the simulator's rule for it. So a waiter that comes back late has less of its hold.

**Cost.** The leader cannot tell a dead waiter from one that is cut off, so two promises conflict, and each is still broken. A live waiter is overtaken in a cut that outlasts the bound, or what those before it have left of the bound.
One that [leaves a door which the leader still hears](waiter-dropped-when-its-door-returns-in-a-cut.md) can be overtaken after 6 s.
A dead one costs up to 36 s, or its lease if that is longer. Each dead one behind it costs its own lease while the outage lasts, as it did before leases were prolonged.
Prolonging has since been [replaced](../turns.md), with the same bound, and nothing is logged for a waiter that cannot be heard.

**Why the rest has no fix.** Assume that a terminal may vanish for ever, that a cut may last any time, and that servers learn of a waiter only by messages. Take a waiter whose turn has come, with a live one behind it.
In one run it is dead. In another it is alive, and cut off for longer than a time *t*. The leader's side sees the same in both until then. If it passes the lease on by *t*, a live waiter is overtaken. If it does not, a dead one has kept the lock for *t*.
That holds for every *t*, so those two tests cannot both pass, and only the bound can be chosen.

The same goes for a waiter that falls silent at a door which the leader hears: it is dead, or has left for a door that is cut off.
Keeping it in the queue was built, and dropped: a dead one then stayed for the whole outage, which `TestAWaiterIsNotBlamedForADoorThatIsCutOff` forbids.

**A second attempt on the proof,** on paper. It holds. Asking the waiter by another door only makes the cut that hides it a larger one.
