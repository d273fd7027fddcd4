# A lowered limit stopped every draw on a till's reservation

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the fixes.

**How it showed.** A till reserved 300.00, and its limit went from 500.00 to 200.00. A draw of 1.00 aborted as `over_limit`.

**Cause.** The undrawn reservation still filled the day's count.

**Fix.** What a reservation has counted under a looser limit is given back at the next draw, and its draws count afresh. So the till can draw 200.00, like one that had no limit before.

**Test.** `TestALoweredLimitLetsATillDrawThatMuchOfItsReservation`.

**Tried and dropped.** On paper: sparing all that has counted. Lowering a stolen till's limit would then do nothing about its reservation.

**Cost.** None.
