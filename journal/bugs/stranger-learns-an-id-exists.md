# A stranger could tell whether another member's payment exists

**Kind:** security (minor). **State:** partly fixed. **Found by:** a tester of the fix for [slow-shard-never-answers-a-repeat](slow-shard-never-answers-a-repeat.md).

**How it showed.** With syncs of 900 ms, a stranger's `Status` of an aborted payment was `not_found` 12 times of 12, and that of an absent id `unavailable` 11 times. A committed payment showed too, by "could not be looked up".

**Cause.** That fix told outcomes early, and so also refused a stranger early. The second is older: for a committed payment, the door reads the legs' accounts to learn whether the caller owns one. If a read fails, it cannot say `not_found`.

**Fix.** Only a caller that may read the payment is answered early. The second cause remains.

**Test.** `TestASlowShardTellsAStrangerNoSoonerThatAPaymentIsNotItsOwn`. `TestAStrangerIsToldTheSameOfACommittedPaymentAsOfAnAbsentOne` is expected to fail.

**Tried and dropped.** On paper, saying `not_found` if a read fails. A true payee would be told that its money never came. Or saying `unavailable` of every absent id while any shard is down or slow, which stops sound shards' answers. Keeping each leg's owner with the payment would do, and changes the links' messages, the rows and the archive. It has not been tried.

**Cost.** A payee that is no party waits for the log on a slow shard, as it did before.
