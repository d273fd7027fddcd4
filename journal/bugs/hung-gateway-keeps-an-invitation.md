# A gateway that hangs keeps an invitation

**Kind:** broken promise (P131). **State:** fixed. **Found by:** the outside check, with seed 2106, in one payment of 222.

**How it showed.** A payment that named a member timed out after 30 s, though one of its gateways listened and voted on others. That one had been changing doors when another, which hung, was asked.

**Cause.** A leader looked for another gateway only once. It also counted one that had been asked as having the invitation, though it had lost its connection since.

**Fix.** A gateway has an invitation only until it moves. The search begins again whenever one arrives.

A gateway whose door falls silent and comes back with no news of it is not asked again. That matters only if the invitation can be lost in that way, which has not been shown.

**Test.** `TestAGatewayThatReconnectsIsAskedInPlaceOfOneThatHangs`.

**Cost.** A gateway that keeps reconnecting may be asked again, about once a second. No format changed.
