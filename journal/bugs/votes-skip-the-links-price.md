# Votes and fences skipped the price of a full link

**Kind:** security. **State:** partly fixed.

**How it showed.** Lead L23. On full cores, 345,000 saved-up votes had held an honest payment for 1.4 s.

**Cause.** A link is first come, first served, so a payment that needs a full one costs more, and waits in the queue where members take turns. Only a proposal's legs were looked at.

**Fix.** Fences count too, and a vote that is logged pays the price of its payment's links. A price is set when the call is queued, so a burst that is queued before the link fills still goes cheaply. The flood was not run again.

**Test.** `TestVotesAndFencesPayForAFullLink` in `internal/node/leader`.

**Cost.** Honest votes that need a full link cost up to 16 times as much too.
