# An invitation that had gone to three silent doors was not sent to a fourth

**Kind:** hang. **State:** fixed. **Found by:** a developer, as what [fourth-listener-deafens-the-first](fourth-listener-deafens-the-first.md) left.

**How it showed.** In a test of the leader. A voter listened at four doors. The three that had its invitation fell silent, and the fourth was never sent it, so the payment could only time out.

**Cause.** Open invitations were sent again when a door reported something, and a silent door reports nothing.

**Fix.** Every 100 ms a leader looks at which servers it hears. If that has changed for a door of a voter that has more than three, its open invitations are sent again, in its member's turn.

**Test.** `TestAnOpenInvitationGoesToTheOnlyDoorThatComesBack`, and `TestTheOnlyListenerLeftIsInvited`, which had allowed the miss and now forbids it.

**Tried and dropped.** Nothing.

**Cost.** Such a voter gets further copies when one of its doors comes or goes. The leader then also [looks through](four-doors-stall-a-leader.md) the terminals that have more than three. No format changes.
