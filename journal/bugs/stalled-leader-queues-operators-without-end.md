# A stalled leader queued operators' changes without end, and a deposed one kept deposits

**Kind:** other promise. **State:** fixed. **Found by:** a reader of the code, as a lead.

**How it showed.** In a test of a lone leader whose log stood still, 1,152 of 1,280 changes were queued, and none was refused. Real servers with stalled disks refused none of 160, and now refuse 35.

**Cause.** Operators' changes have no share of the queue, and are dropped only as entries are made. Deposits are kept by the replica, which outlasts its term.

**Fix.** A leader that can make no more entries refuses those changes as `unavailable`. One whose term ends gives back the deposits of the calls that it has not applied.

**Test.** `TestAStalledLeaderStopsQueueingOperatorsChanges` and `TestADeposedLeaderKeepsNoDeposit`.

**Cost.** None measured.
