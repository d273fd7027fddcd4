# A voter that is far from its doors, and thinks for 300 ms, might swap its streams for nothing

**Kind:** suspected waste. **State:** refuted, for paths of equal and steady length. **Found by:** a tester of the clients.

**What was suspected.** With 80 ms to every door, the main stream's ping is still unanswered when the standby is pinged too.

**Why it is no bug.** The standby is pinged 50 ms after the main stream, so on a path as long it answers later. In a script with round trips of 80 and 160 ms, and invitations from 110 to 980 ms apart, the client never swapped.
If the main stream's answer is more than 50 ms slower than the standby's, a swap is [what the page asks for](../../docs/writing-a-client.md#keep-two-streams).

**Test.** `TestAFarVoterThatThinksKeepsItsStreams` in `internal/clientcore`.
