# After a restore, an order that was made again shut out its successor

**Kind:** lost data. **State:** partly fixed. **Found by:** a tester of the restores.

**How it showed.** One reference was paid twice, lawfully, and a restore lost both. The first was sent again and committed. The second was then `lost` for good.

**Cause.** The first one's time began afresh, so the second was a duplicate, and that abort is final.

**Fix.** From version 3, an id from before a restore is no duplicate of a paid order if the two ids are that order's time apart, or if that time is over by the date. The order stays with the later id, so they may come in any order. New ids get no such allowance.
From version 4, [recorded answers bind](../recorded-answers.md): two payments that are listed as paying one order are no duplicates, and a listed duplicate stays aborted.

**What is left.** If no log or disk has the answers, ids are all that is known of the lost time. Then the second is still lost if its id was made within the first one's time and sent after it, or if it is sent again while the first is open, and either is a hold. And a duplicate of a hold that stayed open for longer than its order's time can commit, if it is sent again after that hold's capture.

**Why no rule can mend that.** Assume that an answer does not wait for the place (P121), so that the cluster may have only its restored point, that a payment is sent again as it was first sent, with no receipt, and that a till repeats one whose answer it never had.
Make two ids a second apart, for an order whose time is a minute. In one history the second is first sent after two minutes, and commits. In another it is sent at once, aborts as a duplicate, and its answer is lost.
After the restore, both send the same two requests at the same moments to the same rows. The second must commit in the one and abort in the other. The cases with holds differ likewise only in when a lost capture came.
So the cluster refuses, which moves no money. To tell them apart, a request would have to carry its receipt, which is a new call.

**Test.** `TestRecordedOrdersAreNoDuplicatesOfEachOther`, `TestLostOrdersAreJudgedAsTheyWereTheFirstTime` and `TestALostOrderWithAnEarlyIDFollowsOneThatTheBackupHas`.

**Tried and dropped.** On paper: counting a lost order's time from its id. One that had never committed before would then be open to a second payment at once.

**Cost.** Two numbers in a paid order's row, and a read of it when its payment ends.

**A second attempt on the proof,** on paper. It holds. The two histories send the same bytes, and the entry already names the one escape, a receipt.
