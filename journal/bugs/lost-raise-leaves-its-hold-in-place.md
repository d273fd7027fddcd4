# After a restore, a hold was kept for a raise that had already timed out

**Kind:** lost data (P693). **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A raise was pending at the restored point, and timed out before the activation. Its hold, which was listed as ended, kept its money. A confirmed payment that had spent that money was then `lost` for good.

**Cause.** A hold is kept until its listed draws have ended, and each was counted as it ended. This one had ended before the shard had the list.

**Fix.** A dormant shard notes each draw that ends, or that the list finds ended, and counts them all once, at the activation. So a call that is repeated counts none twice.

**Test.** `TestAHoldIsNotKeptForADrawThatEndedBeforeTheActivation`.

**Cost.** The activation reads a row for each listed draw.
