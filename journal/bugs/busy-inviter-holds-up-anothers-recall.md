# One busy inviter kept another's dropped invitations from coming again

**Kind:** other promise (sound payments abort). **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** A till returned to 3,000 of one shop's invitations, while another shop invited it a little beyond its share. About 1,000 of the first shop's payments timed out.

**Cause.** A recall waited for a second in which nobody's invitation was dropped.

**Fix.** It waits 2 s at most.

**Test.** `TestDropsThatNeverEndHoldNoRecallUp`.

**Cost.** While a till is invited beyond its room, the leaders send its door all its open invitations every 2 s.
