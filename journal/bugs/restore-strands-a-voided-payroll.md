# After a restore, no run paid the rest of a payroll whose reservation had ended

**Kind:** wrong answer, and a stall. **State:** fixed. **Found by:** a tester of restores.

**How it showed.** A payroll was interrupted, its reservation was voided, and the cluster was restored. The next run was told that each unpaid line was `lost`, and so would never pay it.

**Cause.** Every abort of an id from before a restore was called `lost`. But a hold and its draws are in one log. Whatever has the hold's end, the restored point or the list, has every draw that committed.

**Fix.** From version 4, such a draw aborts as `not_held` unless it is listed. The payroll then gives it a new round, as it would have with no restore.

**What is left.** Once the gap has passed, every absent id of its time is `lost`. If a shard's history forked, a hold that ended on the side that is kept may have been drawn on in the other.

**Test.** `TestADrawThatWasNeverSentIsNotLostOnceItsHoldsEndIsKnown`, `TestARecordedDrawThatCannotBeMadeAgainIsLost` and `TestAfterARestoreAPayrollWhoseReservationWasVoidedIsPaid`.

**Weighed on paper.** Having the payroll compare the reservation's `drawn` with its paid lines. That would help no other client, and a hold that ended before version 4 has no total.

**Cost.** None.
