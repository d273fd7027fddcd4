# Two old data folders let a server's old host back in

**Kind:** lost data (P4, P20). **State:** fixed. It is beyond the budget of faults. **Found by:** a tester of [the layout's second copy](old-disks-revive-a-moved-seat.md).

**How it showed.** In one shard of three servers, C died, and `tollgate move` gave it a new host. A payment committed. The new host died, A and B booted from data folders from before the move, and the old C returned. Those three served without the payment. The third release waited.

**Cause.** A move to another host makes no edition. Of two copies with one edition, a server took the data folder's, and wrote that over the bundle's.

**Fix.** It takes the later edition, and each machine's latest address from either copy.

**Test.** `TestAMovedServerOutlastsEitherFolderOfTheLayout`. On real processes the shard now waits.

**Cost.** None.
