# After a restore, a hold that was listed as voided could be charged afresh

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** After the restored point, 10 of a hold of 60 was captured, and the rest voided. In the new cluster the payee repeated the 10, and captured the other 50 under a new id.

**Cause.** The hold was [kept for its lost draws](../recorded-answers.md). Only its capture under its own id was refused.

**Fix.** The activation also gives the shards the ids of those draws, and any other aborts as `not_held`. Taking every id from before the restore would need no list, but a payee can make such an id. That is done only for a hold that was used up by draws which nothing has recorded. The rows and the call are version 4's.

**Test.** `TestAHoldThatIsKeptForItsDrawsTakesNoOthers`, `TestAHoldAndItsRaisesAreKeptOnlyForADrawThatStands`.

**Cost.** A row for each such draw, until the gap has been passed. If a restore lists only some of the draws on a hold that has ended, the others cannot be made again under their ids.
