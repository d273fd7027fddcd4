# A live waiter's turn ran out while disks stalled

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of leases.

**How it showed.** Syncs hung for 9 s. The first waiter's lease of 5 s was granted and ended before anyone was told.

**Cause.** Heartbeats need no sync, so the leader stayed, and stamped an entry every 100 ms. No gap between stamps showed a pause.

**Fix.** From version 3 each entry says how much of its time came over half a second after the log last moved. The leases' clock leaves that out.

**Test.** `TestATurnDoesNotRunOutWhileDisksStall` and `TestLeasesRunOutOnDisksThatAreAlwaysSlow`. The simulator fails an entry that claims more of a stall than there can have been.

**Tried and dropped.** On paper: stopping the clock whenever the oldest entry in flight is old. On disks that are always slow, no lease would end.

**Cost.** A byte in each entry. While every sync takes over half a second, a dead holder's lease lasts longer in proportion.
