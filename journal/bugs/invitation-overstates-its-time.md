# An invitation overstated the time that was left to vote

**Kind:** other promise. **State:** fixed. **Found by:** a reader of the code.

**How it showed.** `Poll` gave a `remaining_ms` of 4,000 with 1,200 left.

**Cause.** The leader worked the time out, and the door passed it on unchanged, however long it had kept the invitation. A stream that was read slowly had the same fault.

**Fix.** The door takes off the wait in its outbox, and the wait for a poll.

**Test.** `TestAnInvitationsTimeRunsWhileItWaitsForAPoll`.

**Cost.** An invitation that has waited over 20 ms is copied.
