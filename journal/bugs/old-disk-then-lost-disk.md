# An old disk that nobody can tell, and then a lost one, make a shard forget

**Kind:** lost data. **State:** open. **Found by:** a tester of the fix for blackout-and-one-disk.

**How it showed.** In the simulator and the model. A and B commit while C is cut off, and A restarts before its next sync. B comes back, with a reboot, as a copy that lacks only those last syncs.
A loses its disk before B has caught up. That is two bad disks of three, but only one is known to be, so the shard goes on without the payment.

**Cause.** The survivors are in the very state of [a blackout and one lost disk](blackout-and-one-disk.md), after which they must go on. Before that fix they waited, if B had rejoined before A's disk went, and forgot otherwise.

**Fix.** None.

**Test.** `TestAnUnnoticedOldDiskAndThenALostOneForgetNothing` is expected to fail.

**Tried and dropped.** Both on paper. Lowering a recovery point only for a disk that is vouched for: one lost disk after a blackout would again need an operator, and the other order would still forget.
Saving what a leader has heard before it confirms: that is another sync for each payment, and does not show up a leader's own old disk.
