# A revoked terminal heard invitations at a door whose replica was behind

**Kind:** security. **State:** a limit, and not fixed. **Found by:** a tester of the clients and the door.

**How it showed.** One follower was cut off from its own shard, and not from another. Ten seconds after a revocation the terminal connected there, and was sent an invitation with its terms and memo, and then the outcome.

**Cause.** A door asks only its own replica who is revoked. Leaders refused such a terminal's calls, but did not check whom they sent things to.

**Fix.** A leader sends a revoked terminal nothing. It tells any door at which one listens, which then shuts it out as if its own replica had heard.

**Test.** `TestARevokedTerminalIsSentNothingAndItsDoorsAreTold`. `TestADoorThatIsCutOffServesARevokedTerminalNoCall` pins what is left.

**Tried and dropped.** On paper, asking a leader before each welcome. No terminal could then connect during an outage. So such a door still gives the welcome, which has only the addresses and the id clock.

**Cost.** A new message between servers.
