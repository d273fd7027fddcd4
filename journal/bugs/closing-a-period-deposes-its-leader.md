# Closing a period could depose its leader

Lead L31.

**Kind:** a needless election. **State:** fixed. The shard still stands still for that entry, which is within the 2 s. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** With 1.25 million accounts of 250,000 members, the entry took 0.35 to 0.53 s, and the election timeout is 0.4 s. In the simulator an entry of 0.6 s deposed its leader.

**Cause.** The leader applies an entry before its followers know that it is replicated, and sends nothing meanwhile. Its successor then has to apply the same entry.

**Fix.** Each header says how long its sender has been applying entries without a break. Followers wait for such a leader, up to 2 s. While they apply the entry themselves, [the leader waits for them](slow-syncs-endless-elections.md).

**Test.** `TestAHeavyEntryDeposesNobodyUnlessItsLeaderIsStuckInIt`.

**Cost.** A header has one more number. A leader that is stuck within an entry, as on a read of a stalled disk, is replaced after 2 s or a little more, where it was half a second.
The entry is not sliced: that needs a copy of each account that changes during the pass, and a new format for settled totals.
