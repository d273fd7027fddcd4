# A resumed machine carries out a call that it had refused

**Kind:** wrong answer. **State:** partly fixed: where another server can tell. **Found by:** the simulator.

**How it showed.** A snapshot was taken of a machine while a proposal was inside it. The proposal was refused, since its terminal was suspended.
The suspension was lifted, the machine was resumed with its memory, and the proposal was logged. A payer that had paid again under a new id would have paid twice.

**Cause.** A refusal is written nowhere. The snapshot has the call as unanswered, and a door sends unanswered calls again.

**Fix.** Other servers drop a resumed machine's packets as repeats, until an acknowledgement shows it what it has forgotten. At that moment its door now gives up every call that it has.

**What is left.** The call still takes effect if it reaches a leader before that: one on the same machine, or one that has not heard from the machine since the snapshot.
Neither can tell the resumed machine from one that was only paused. Closing this would take a replicated entry for every refusal, and overload is when most are given.
A deadline in its leader's time, which each call would carry, has not been tried. `TestAResumedDoorThatNobodyHasHeardSinceDoesNotRepeatACallThatItRefused` is expected to fail.

**Test.** `TestAResumedDoorDoesNotRepeatACallThatItRefused`. The seeds take a refusal as unknown if its call was unanswered at a snapshot.
One that the machine had yet to read was [a bug of its own](resumed-door-reads-a-refused-call.md).

**Cost.** None while no machine is resumed.
