# A client's search tried a silent shard's servers one after another

**Kind:** hang. **State:** fixed. **Found by:** a tester of the core.

**How it showed.** One shard of three was frozen. Terminals that had been at its doors took up to 10.5 s to pay on a healthy shard, and 27.4 s with five replicas. Two leases of 60 were lost.

**Cause.** After a failure the search took the next address, servers are listed by shard, and each timeout allows half as long again.

**Fix.** Both clients take addresses from each half of the list by turns, which changes the shard and the site. In the same test no payment then took over 3 s, with three replicas or five, and no lease was lost.

**It came back** when clients began to pick at random, and its script went with the old order. With two shards of five, a payment took up to 8 s in the test below. Now an attempt that follows another is at least five places from it in the list.

**Test.** `TestAPaymentGetsPastAFrozenShardInThreeSeconds`, and `search.txt` in `internal/clientcore/testdata`, which both clients run.

**Tried and dropped.** Only on paper: a stride that is coprime to the count. For six servers there is none but a step to either neighbour.

**Cost.** None. A client is not told the shards, so it relies on the order of the list, and its first choice may still be in the silent shard.
