# One member could make everyone's timeouts miss the 5 s

**Kind:** broken promise (Termination). **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A gateway left 590,000 payments of 16 legs open, all due at one moment. Another member's payment, due just after, was decided up to 7.8 s late.

**Cause.** Payments expired strictly in order of deadline. And a room counted payments, though aborting one may send fifteen decisions.

**Fix.** Each member has its own heap of deadlines. An entry's 1,024 expiries are taken from the members that have any due, one from each in turn, starting with those that have waited longest.
A payment takes a place in its coordinator's room for each other shard that it involves, so the hoarder's own voters wait for fewer decisions too.

**Test.** `TestMembersTakeTurnsAtExpiring`, `TestAPaymentTakesAPlaceForEachOtherShard`.

**Cost.** The rules changed. Fewer payments that span three or more shards can be open at once. Each payment costs two more look-ups of its member.
Turns are by member, so more than 1,024 members that all hoard can still delay another. On a link, a decision still waits behind those that were sent before it.
