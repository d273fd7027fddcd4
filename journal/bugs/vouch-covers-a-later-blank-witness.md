# A vouch covered a witness that lost its disk afterwards

**Kind:** lost data, inside the budget. **State:** fixed. **Found by:** the simulator, in the 582nd of a batch of fresh seeds that forget.

**How it showed.** A leader was elected on a true vouch. It was then cut off with one witness, and the others elected another and confirmed entries. Its follower was resumed from before that, one witness went down, and one lost its disk.
The first leader proved that one, and confirmed other entries in the place of the second's.

**Cause.** A leader that was elected on a vouch marked any blank witness, for as long as it led.

**Fix.** The vouch covers only the nonces that the leader had heard when it was elected. Those witnesses elected it, so they are all that it needs.
Ending the vouch at the leader's first settled entry would have left the same loss open until then.
By reading, a candidate could do the same before its election. So a vouch also ends if a witness that the candidate has heard turns blank.

**Test.** `TestAVouchCoversOnlyTheBlankWitnessesThatWereKnownAtTheElection`, and the planted bug `lasting-vouch`.

**What is left.** A witness that the candidate has never heard is covered, since the vouch may be for just that one.
