# A resumed door reads again a call that it had refused

**Kind:** wrong answer. **State:** fixed. **Found by:** the simulator's seed 500000192500475, one of 2,005.

**How it showed.** A proposal had reached a machine, unread, when a snapshot was taken of it. The door then refused it for its quota. The machine was resumed with its memory, and the proposal was logged.

**Cause.** A door that learns that it was resumed [gives up the calls that it has read](resumed-door-repeats-a-refused-call.md). The snapshot has its sockets too, and it takes what is in those for new calls.

**A wrong guess.** This was first taken for that entry's limit. But here the machine knows that it was resumed, so it could do better.

**Fix.** The router counts the times that its machine has been found out. Each call carries the count from when its connection began, and the router answers "unknown" if that is not the present one.
Closing the connections at that moment would not have been enough: a call may be parked in its caller's window, or its handshake may be half done. The door's next sweep closes them.

**What is left.** A call that the machine reads, and takes to a leader, before any server has told it. That is the other entry's limit, so the seeds still take a refusal as unknown if its call was unread at a snapshot.

**Tests.** `TestAResumedDoorDoesNotReadAgainACallThatItRefused`, and `TestAConnectionFromBeforeItsMachineWasResumedIsNotBelieved` for the real door.

**Cost.** One atomic load for each call. The terminals that a resumed machine had cannot come back to it for one sweep, 5 s, or until the payments that they watched there are decided.
