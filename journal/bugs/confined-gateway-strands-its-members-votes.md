# Suspending one of a bank's gateways made payments time out, though another listened

**Kind:** other promise (clean payments abort). **State:** fixed. **Found by:** a tester of the voters.

**How it showed.** Each suspension under load left four to seven payments to time out. The other gateway was never asked.

**Cause.** A vote ended the search for a gateway as soon as it was on its way to the log. If a confinement ahead of it had it refused, nothing began the search again.

**Fix.** Whenever a leader refuses a member's vote, it sees to it that a gateway which may cast the vote has the invitation.

**Test.** `TestAnotherGatewayIsAskedIfOnesVoteIsRefused`.

**Cost.** None.
