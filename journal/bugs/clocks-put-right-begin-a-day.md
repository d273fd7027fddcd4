# Clocks that had been behind began a day when they were put right

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes for clocks.

**How it showed.** Two of three servers ran two days behind, and were restarted with the right date. An account then spent its limit a second time on that date.

**Cause.** The leap at the election counted as an outage, so the day seemed over, and the date had risen.

**Fix.** Once the date has fallen back, only lease time brings the day's end closer, until the date is past the day's own.

**Test.** `TestClocksThatWereBehindBeginNoDayWhenTheyArePutRight`.

**Cost.** An outage while the date is behind lengthens that day.
