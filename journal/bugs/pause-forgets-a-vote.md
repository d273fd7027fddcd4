# A client that was paused could ask its vote handler twice

**Kind:** broken promise of the clients. **State:** partly fixed. **Found by:** a tester of the clients.

**How it showed.** Both clients say that the handler is called once for each invitation. If a repeat lay unread while the process was paused for over 10 s, it was asked again, and could answer the other way. That was shown with played timers in Node, and by reading in Go, but not with a stopped process.

**Cause.** A finished vote was remembered for 10 s, and a pause counted towards them.

**Fix.** It is forgotten after two timers of 5 s, one after the other. A pause uses up only one, so the client has 5 s of running in which to read the repeat.

**Test.** `TestAVoteIsNotForgottenWhileTheClientIsPaused`, and "a vote is not forgotten while the client is paused" in `sdk/node/test/offline.test.ts`.
`TestTheHandlerIsNotAskedAgainHoweverLateARepeatComes` is expected to fail.

**Tried and dropped.** On paper: remembering for much longer. Any inviter could then fill the client's memory, and after a restore an old yes would be sent again without the application hearing of it.

**Cost.** Two timers for each vote, which was not measured. The memory is still finite: a repeat that is delayed for longer, or through two pauses, asks again.
