# A resumed door reads again a call that it had refused

**Kind:** wrong answer. **State:** open. **Found by:** the simulator's seed 500000192500475, one of 2,005.

**How it showed.** A proposal had reached a machine, unread, when a snapshot was taken of it. The door then refused it for its quota. The machine was resumed with its memory, and the proposal was logged.

**Cause.** A door that learns that it was resumed [gives up the calls that it has read](resumed-door-repeats-a-refused-call.md). The snapshot has its sockets too, and it takes what is in those for new calls.

**A wrong guess.** This was first taken for that entry's limit. But here the machine knows that it was resumed, so it could do better.

**A fix to try.** Close every terminal's connection at that moment, with what is unread. Until then the seeds take such a refusal as unknown (`unreadAtSnapshot`); narrow that with the fix.

**Test.** `TestAResumedDoorDoesNotReadAgainACallThatItRefused` is expected to fail.
