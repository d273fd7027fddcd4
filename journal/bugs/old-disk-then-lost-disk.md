# An old disk that nobody can tell, and then a lost one, make a shard forget

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the fix for blackout-and-one-disk.

**How it showed.** In the simulator and the model. A and B commit while C is cut off, and A restarts before its next sync. B comes back, with a reboot, as a copy that lacks only those last syncs.
A loses its disk before B has caught up. That is two bad disks of three, but only one is known to be, so the shard goes on without the payment.

**Cause.** The survivors are in the very state of [a blackout and one lost disk](blackout-and-one-disk.md), after which they must go on. Before that fix they waited, if B had rejoined before A's disk went, and forgot otherwise.

**The first release's fix.** Only in part. A replica saved what it had heard of the others' syncs with its next sync, which on a quiet shard was far off. It now makes one 200 ms after its last, if an entry has been replicated since.
So A must stop within about that time of the payment. And C now [has the proof](two-old-disks-outrun-their-proof.md) if it was in touch after the copy was made.

**What we thought could not be fixed.** Take two runs that end in a blackout, with an entry on A's disk and not on B's. In one, B never had it. In the other B had it, A confirmed it, and B's disk went back. All three disks are the same in both.
A's is then lost. The first run has one bad disk, so must go on; whatever lets it loses the payment in the second. [The model](../../spec/README.md) has each choice, with the assumption that it needs.
Never lowering a recovery point is safe once B has rejoined, but waits for ever in the first run, and still forgets if A's disk goes before B has asked it.

**Tried and dropped.** In the model, `NEVER_LOWER`. On paper, lowering a recovery point only for a disk that is vouched for: one lost disk after a blackout would again need an operator.
And saving what a leader has heard before it confirms: that is another sync for each payment, does not show up a leader's own old disk, and goes with A's disk if that is lost first.

**Cost.** One more sync on each replica whenever a shard falls quiet.

**The full fix.** The proof holds only if the three replicas are the only parties. What two of them confirm is now [at or below the witnesses' floor](../rejoining.md), which tells the two runs apart.
The shard refuses if no log reaches the floor. A shard with no witnesses keeps the limit.

**Test.** `TestAnUnnoticedOldDiskAndThenALostOneForgetNothing`.
