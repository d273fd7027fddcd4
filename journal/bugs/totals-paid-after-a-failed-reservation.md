# A row of totals was paid if an earlier run had failed to reserve

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes.

**How it showed.** The second release had stored a payroll's record, and then failed to reserve its doubled total. Once the money was there, this release paid the row of totals too.

**Cause.** [Any record](old-payroll-cannot-go-on.md) was taken to mean that the payroll was begun, and could no longer be refused.

**Fix.** It is begun only once a round is recorded as reserved, since no line is sent before that.

**Test.** `TestARowOfTotalsIsRefusedIfNoEarlierRunGotItsReservation` in `cmd/tollgate`.

**Cost.** None.
