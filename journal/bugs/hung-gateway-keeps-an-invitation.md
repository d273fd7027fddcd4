# A hung gateway keeps an invitation from one that reconnects

**Kind:** needless abort. **State:** open. **Found by:** the outside check, with seed 2106 at `d29ccd0`.

**How it showed.** A bank had one gateway that hung, one that kept dying, and one that voted. A payment named the bank just as the third one's door was cut off.
That gateway moved to another door and voted on later payments, but was never sent this one, which timed out after 30 s. It was one of 2,374 such payments in ten runs. No money was lost, and no answer was wrong.

**Cause.** While a hung gateway is awaited, the arrival of another changes nothing, and the leader looks for another only once.
So a gateway is passed over for good if it was between doors at that moment, or if it had been asked already and lost the invitation with its connection. The record does not show which happened.

**Why it is open.** It was found after the release's code was frozen. A gateway that arrives should count as not asked, and should start the wait for another again.

**What to do.** Have a gateway that hangs close its connection, or restart it. Pay again under a new id.

**Test.** `TestAGatewayThatReconnectsIsAskedInPlaceOfOneThatHangs` has both cases, and is expected to fail.
