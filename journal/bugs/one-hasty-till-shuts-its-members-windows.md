# One till over its own rate cut its member's gateway to 16 calls at a time

**Kind:** other promise (a flood starves others). **State:** fixed. **Found by:** a tester of the doors.

**How it showed.** A till sent 5,000 reads a second against its limit of 4,000. Its member's gateway at that door fell from 500 payments a second to 80.

**Cause.** The time for which the door left the till unread, as its own penalty, counted as the door being behind with the whole member. That narrows all the member's windows.

**Fix.** A member's lag leaves out the time that a connection rests for debts or for unread answers. The caller has a lag of its own, which has that time, so it alone is told to slow down.

**Test.** `TestATillThatIsOverItsRateNarrowsNoOtherWindow`.

**Cost.** 56 bytes for each caller.
