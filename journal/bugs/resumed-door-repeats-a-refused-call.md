# A resumed machine carries out a call that it had refused

**Kind:** wrong answer. **State:** partly fixed: where another server can tell, by its packets or by the time. **Found by:** the simulator.

**How it showed.** A snapshot was taken of a machine while a proposal was inside it. The proposal was refused, since its terminal was suspended.
The suspension was lifted, the machine was resumed with its memory, and the proposal was logged. A payer that had paid again under a new id would have paid twice.

**Cause.** A refusal is written nowhere. The snapshot has the call as unanswered, and a door sends unanswered calls again.

**Fix.** Other servers drop a resumed machine's packets as repeats, until an acknowledgement shows it what it has forgotten. At that moment its door now gives up every call that it has.

**Second fix.** A server that has not heard the machine since the snapshot cannot do that. So from version 3 each call expires, by the id clock, 1.5 s after its door took it on.
A leader answers "unknown" to a change that comes later, and logs nothing. The door counts on from what the id clock showed a second before the call came, so hearing the time revives nothing that lay in a socket.

**What is left.** The call can still take effect, if no server has heard the machine since its snapshot, and also:

1. the machine is resumed within about 2.5 s of the snapshot;
2. or it leads the call's shard, and no other has been elected meanwhile. Its own id clock is as old as the call's. So is that of a leader which has been suspended as long, for its first 4 s;
3. or the call lies in its socket for over a second after the machine has heard the time, and the door does not count that wait. For a snapshot from before its first word of the time, any wait will do.

**What closing the first would take.** Assume that a door which hears nobody refuses within a time *r*, that a call whose packets are held up for *r* must be served, and that a snapshot has all that the machine can read, clocks included.
In one run the door is cut off, refuses, and is at once resumed. In another it is frozen from the snapshot until that same moment. Then the cut heals. Every server has the same state in both, so the call is served in both, or in neither.
So a refusal is safe only if it is given after the call has expired. That holds for a call that waits in vain for a leader. For it to hold for all, every refusal would have to wait.
That shows no more than a conflict with quick refusals. The 2.5 s are our choice, and a shorter life would let such a wait fit within the 2 s of an answer. It would fail every call on a path that is slower, and keep each refused call at an overloaded door. It was not built.
The second could be closed by a round of heartbeats before each entry is appended, which adds a round trip to every call. That was not built.

**Tried and dropped.** Judging by the entry that would have the call: any step of the clocks then failed the first call after it. And counting from what the disk remembers, while a door has yet to hear the time: that failed the first calls after each blackout.

**Test.** `TestAResumedDoorDoesNotRepeatACallThatItRefused` and `TestAResumedDoorThatNobodyHasHeardSinceDoesNotRepeatACallThatItRefused`. `TestADoorThatIsResumedAtOnceDoesNotRepeatACallThatItRefused` is expected to fail.
The seeds take a refusal as unknown if its call was unanswered at a snapshot. One that the machine had yet to read was [a bug of its own](resumed-door-reads-a-refused-call.md).

**Cost.** About seven bytes in each call between servers.
