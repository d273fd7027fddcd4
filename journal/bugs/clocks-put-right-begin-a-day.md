# Clocks that had been behind began a day when they were put right

**Kind:** wrong answer. **State:** fixed. **Found by:** a tester of the fixes for clocks.

**How it showed.** Two of three servers ran two days behind, and were restarted with the right date. An account then spent its limit a second time on that date.

**Cause.** The leap at the election counted as an outage, so the day seemed over, and the date had risen.

**Fix.** A return to the date on which the day began starts no new one, unless leaders have counted the time until that midnight. The day then lasts at least until that date ends.

**Test.** `TestClocksThatWereBehindBeginNoDayWhenTheyArePutRight`.

**Cost.** After clocks that were exactly one date ahead, and then an outage of over a minute, what was spent since counts on that date too.
