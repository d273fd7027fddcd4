# After a required fee had moved, a shop could not refund an earlier sale in full

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the scheme's rules.

**How it showed.** A sale paid the shop 98.00 and the fee 2.00. The fee moved to another account, and a refund of 100.00 aborted as `excess_refund`.

**Cause.** A share knew a fee only by today's requirement. By reading, its sum could also overflow, with the same result.

**Fix.** From version 3 a requirement keeps each former fee's account, with the last time for which it counts, until those sales are too old to refund. The sum stops at the largest amount.
Moves from before the upgrade are in the operators' acts, which every shard keeps. Its first entry of version 3 works them out from those.

**Test.** The story `moved-fees`, and `TestAFeeThatMovedInVersion2CanBeRefunded`.

**Cost.** A list in each requirement's row. If any requirement has been replaced, each shard reads its operators' acts once, in that entry.
