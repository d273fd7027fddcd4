# A stranger could tell whether another member's payment exists

**Kind:** security (minor). **State:** fixed. **Found by:** a tester of the fix for [slow-shard-never-answers-a-repeat](slow-shard-never-answers-a-repeat.md).

**How it showed.** With syncs of 900 ms, a stranger's `Status` of an aborted payment was `not_found` 12 times of 12, and that of an absent id `unavailable` 11 times. A committed payment showed too, by "could not be looked up".

**Cause.** That fix told outcomes early, and so also refused a stranger early. The second is older: for a committed payment, the door reads the legs' accounts to learn whether the caller owns one. If a read fails, it cannot say `not_found`.

**Fix.** Only a caller that may read the payment is answered early. And before the door says `not_found` of another member's id, it asks every shard one question: may the caller read any of these accounts?
For an absent id the list is empty. So the same shards are asked, at the same charge, and an outage gives `unavailable` either way. A payee is answered as soon as its own shard says yes.

**Test.** `TestASlowShardTellsAStrangerNoSoonerThatAPaymentIsNotItsOwn`, `TestACallerThatIsNoPartyIsAnsweredByWhatTheAccountsShardsSay` and `TestAStrangerIsToldTheSameOfACommittedPaymentAsOfAnAbsentOne`.
The last used to want `not_found` for both ids during the outage. It now wants the same code and words, before the outage and during it.

**Tried and dropped.** While an account's shard is down, no other can tell its delegate from a stranger, so both get one answer. If that is not `not_found`, an absent id must get it too. These chose `not_found`:

- The door said `not_found` if a read failed. A true payee whose shard was down or silent was then told that its money never came.
- A reader that is no party named its account, which was checked before the id was looked up. That cost one read, and needed two shards. But a payee's program that names no account would be told `not_found` for good, and terminals cannot be made to upgrade.
  It is in the commit "Have a reader that is no party name its account".

Keeping each leg's owner with the payment would not do, since a delegate can be added after the commit. Copying all owners and delegates to every shard would, at the price of every shard holding every account.
We had once dropped today's fix too, for the cost below. That was a wrong weighing: it costs time, and the others cost a right answer.

**Cost.** While any shard is down, whoever asks about another member's id that has not arrived is told `unavailable`. Each such question costs a read on every shard. A party's question about a payment that has arrived costs no more.
A payee that is no party waits for the log on a slow shard, as it did before.
