# One member could stop a shard by deleting pools

**Kind:** hang, security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A member deleted 120 pools of 10,000 slots, each with one value in its last slot. Every replica stood still, and another member's payment took up to 7.8 s.

**Cause.** A deletion read every slot up to the last that had been filled, and cost 8 whatever it read.

**Fix.** A declaration has a bit for each slot that has had a value, and a deletion reads only those. The leader charges 1 more for each, so a full pool takes an entry to itself and half a second of its member's budget.

**Test.** `TestADeletionReadsOnlySlotsThatWereFilledAndIsChargedForThem` in `internal/node/leader`.

**Cost.** The declaration's row changed, and is up to 1.6 KB longer. A leader reads it once more to price a deletion.
