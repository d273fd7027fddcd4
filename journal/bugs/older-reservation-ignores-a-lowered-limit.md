# A reservation from version 2 let a till pass a tighter daily limit

**Kind:** security hole. **State:** fixed. **Found by:** a reader of the fixes, as a lead.

**How it showed.** A till reserved 500 under a limit of 500 before the upgrade. Its limit was then lowered to 10, and it drew all 500.

**Cause.** A count [says which limit it was made under](reservation-dodges-a-tills-daily-limit.md). One from version 2 says zero, which passed for the tightest.

**Fix.** It is taken for the loosest, so each draw counts under today's limit.

**Test.** `TestAReservationFromVersion2CountsUnderItsTillsPresentLimit`.

**Cost.** A limited till's draws on a reservation from before the upgrade count on the day of the draw, even if its limit has not changed.
