# Votes, cancels and fences skipped the price of a full link

**Kind:** security. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L23. On full cores, 345,000 saved-up votes had held an honest payment for 1.4 s.

**Cause.** A link is first come, first served, so a payment that needs a full one costs more, and waits in the queue where members take turns. Only a proposal's legs were looked at, and only when it was queued.

**Fix.** Fences count too, and a vote or a cancel that is logged pays the price of its payment's links. The price is looked at again when the call's turn comes.

**Test.** `TestVotesAndFencesPayForAFullLink` and `TestABurstPaysForTheLinkThatItFills` in `internal/node/leader`. The flood was not run again on real servers.

**Tried and dropped.** Setting the price only when a call is queued. A burst is queued before the link fills, so it still went cheaply.

**Cost.** Honest votes and cancels that need a full link cost up to 16 times as much too. Each such call, and each proposal, is priced twice.
Timeouts are no calls, and are never held back for a link: [a room bounds those](saved-up-deadlines.md).
