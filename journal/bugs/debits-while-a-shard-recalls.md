# A shard made debits while it recalled who was suspended

**Kind:** security (P86, P88). **State:** fixed. **Found by:** a tester of the fix for [accepted-loss-readmits-the-revoked](accepted-loss-readmits-the-revoked.md), by reading.

**How it showed.** In the simulator, a shard that had accepted a loss, and had yet to hear the confinements again, applied another's link message. Only an account's own shard knows whose money a delegate's debit is, so a suspended member's could have moved.
In a test of the shard, a debit that had waited for a lease committed in that time too.

**Cause.** Only calls were refused. A debit is also prepared when a link brings it, and when the lease that blocked it ends.

**Fix.** A leader takes no link message while it recalls, and the sender sends them again. A blocked debit whose turn comes in that time waits until the recall ends.

**Test.** TestAShardTakesNoLinkMessageWhileItRecalls (removed with `--accept-loss`) and `TestADebitThatWaitedForALeaseIsNotMadeWhileItsShardRecalls`.

**Tried and dropped.** Resting the links altogether. A link that must stop would then be found later, after the shard had begun to serve. Aborting the blocked debit, which [split a committed payment](recall-rejects-a-committed-debit.md).

**Cost.** A rule changes. Payments that need the shard wait for the recall, as its own calls do.
