# Three of an operator's calls had misleading answers or records

**Kind:** success that was not earned. **State:** fixed. **Found by:** a tester of the operator's tools, as a lead.

**How it showed.** `hand-over 1 --to 1` did nothing, and was on record. An operator's `Release` succeeded, and released nothing. The act of a vouch or a hand-over did not say for which shard.

**Cause.** The first two were taken for calls with nothing to do. An act's shard was only the address of its record, which any shard may keep.

**Fix.** The first two are refused. From version 3 those acts have `shard_id`.

**Test.** `TestAHandOverIsOnRecordWithItsShardUnlessItIsToItself` and `TestAnOperatorsReleaseIsRefused`.

**Cost.** One byte in those acts.
