# A stranger could tell whether another member's payment exists

**Kind:** security (minor). **State:** partly fixed. **Found by:** a tester of the fix for [slow-shard-never-answers-a-repeat](slow-shard-never-answers-a-repeat.md).

**How it showed.** With syncs of 900 ms, a stranger's `Status` of an aborted payment was `not_found` 12 times of 12, and that of an absent id `unavailable` 11 times. A committed payment showed too, by "could not be looked up".

**Cause.** That fix told outcomes early, and so also refused a stranger early. The second is older: for a committed payment, the door reads the legs' accounts to learn whether the caller owns one. If a read fails, it cannot say `not_found`.

**Fix.** Only a caller that may read the payment is answered early. The second cause remains.

**Test.** `TestASlowShardTellsAStrangerNoSoonerThatAPaymentIsNotItsOwn`. `TestAStrangerIsToldTheSameOfACommittedPaymentAsOfAnAbsentOne` is expected to fail.

**Tried and dropped.** The two answers can be made alike in two ways. Both were built, and each was worse than the leak.

- The door said `not_found` if a read failed. The test above passed. But a true payee whose shard was down or silent was told that its money never came: `TestACallerThatIsNoPartyIsAnsweredByWhatTheAccountsShardsSay` failed in both cases.
- Before it said `not_found` of another member's id, the door made a read on every shard, and said `unavailable` if one failed. The two answers were then the same, word for word.
  But with three shards, and the one down that the payment did not touch, a `Status` at a sound shard got no answer in the 5 s that it was given. Without the change that whole test takes under a second.
  So any outage would stop whoever asks about another member's payment that has not arrived, as a payee or a voter may. And each such question would cost a read on every shard.

Keeping each leg's owner with the payment, which this entry once proposed, would not do. A delegate may read the payment too, and can be added after the commit, on the account's shard alone.
While that shard is down, no other can tell such a delegate from a stranger, so both get one answer. If it is `not_found`, that is the first attempt's fault. If it is not, an absent id must get it too, which is the second's.
What is left is a new feature: every shard would keep every account's owner and delegates, or a caller that is no party would have to name its account.

**Cost.** A payee that is no party waits for the log on a slow shard, as it did before.
