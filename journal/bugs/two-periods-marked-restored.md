# A backup taken while a period closed gave two marked periods, and no rule for them

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L9. The closing period was settled as `restored` before `close-gap`, and the next was marked too. Taking the lost periods away from each would take them away twice.

**Cause.** A restore marked every period that was not settled, and the advice assumed that there was one.

**Fix.** A shard marks only the period that was open on it. One that every shard had closed has the same figures as before, and is not marked. If some shard had not closed it, it may truly have lost payments, so two marks remain. `tollgate settle` and api.md now give a rule of running totals, which is right for any number of marks.

**Test.** `TestAPeriodThatWasClosingAtTheBackupIsMarkedOnlyIfItMayHaveLostPayments`.

**Cost.** None.
