# A client that was paused could ask its vote handler twice

**Kind:** broken promise of the clients. **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** Both clients say that the handler is called once for each invitation. If a repeat lay unread while the process was paused for over 10 s, it was asked again, and could answer the other way. That was shown with played timers in Node, and by reading in Go, but not with a stopped process.

**Cause.** A finished vote was remembered for 10 s, and a pause counted towards them.

**Fix.** Each invitation has `as_of`, the time of the last entry that its leader had applied. So all of a vote's invitations are dated before that vote's answer, even those of a leader that has been deposed.
A client still forgets a vote after 10 s, but keeps one number: the time up to which it has forgotten. It takes an invitation that is no later than that to the cluster first, and asks its handler only if the vote is still awaited.

**What is left.** A client that restarts remembers nothing. Invitations have no date until the upgrade to version 2 is finished.
The date has a margin of 5 s, so a door whose id clock lags its leader's by more than that can still let a repeat through.

**Test.** `TestTheHandlerIsNotAskedAgainHoweverLateARepeatComes`, and the test of the same name in `sdk/node/test/offline.test.ts`.

**Tried and dropped.** Two timers of 5 s in turn survived one pause, but not two, nor a long delay. The rest were on paper.
Remembering each vote until its deadline would let any inviter fill the client's memory with five-minute votes, and a bound on that would refuse honest invitations.
Dropping old invitations unasked would lose one that was delayed and is no repeat. The time of a door's batch cannot date them, since the delay may come before the door.

**Cost.** Seven or eight bytes in each invitation. One that is sent again by a quiet shard can cost a `Status`.
