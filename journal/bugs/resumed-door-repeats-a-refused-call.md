# A resumed machine carries out a call that it had refused

**Kind:** wrong answer. **State:** partly fixed: where another server can tell, by its packets or by the time. **Found by:** the simulator.

**How it showed.** A snapshot was taken of a machine while a proposal was inside it. The proposal was refused, since its terminal was suspended.
The suspension was lifted, the machine was resumed with its memory, and the proposal was logged. A payer that had paid again under a new id would have paid twice.

**Cause.** A refusal is written nowhere. The snapshot has the call as unanswered, and a door sends unanswered calls again.

**Fix.** Other servers drop a resumed machine's packets as repeats, until an acknowledgement shows it what it has forgotten. At that moment its door now gives up every call that it has.

**Second fix.** A server that has not heard the machine since the snapshot cannot do that. So from version 3 each call expires, by the id clock, 1.5 s after its door took it on.
A leader answers "unknown" to a change that comes later, and logs nothing. The door counts on from what the id clock showed a second before the call came, so hearing the time revives nothing that lay in a socket.

**Third fix.** That left a door which was resumed within 1.5 s, or read the call over a second late. But the first packet that it hears shows that the id clock has gone on without it.
A step of the wall clocks shows the same, and must fail no call. So a gain counts only if it comes over a broken path: packets were lost, or their sender did not hear this machine.
Once such gains add up to 250 ms, the door gives up its calls and connections, as in the first fix. It needs no new format, so it works under every version.

**What is left.** The call can still take effect, if no server has heard the machine since its snapshot, and also:

1. the machine is resumed within 250 ms of the snapshot, or had yet to hear the time at it, or the others' clocks stood still too;
2. or it sends the call on before it hears any other machine, and is resumed within 1.5 s. It then believed in a leader at the snapshot, so the refusal was for overload;
3. or it leads the call's shard, takes the call in before it hears any other machine, and no other has been elected meanwhile. Its own id clock is as old as the call's.

**Proof.** Assume that (a) some refusals are not logged, since a shard with no majority must refuse; (b) "refused" is final, so its caller may pay again under a new id; (c) a snapshot has all that a machine can read, its clocks and sockets included;
and (d) a call is served if its door reaches a majority after a short delay, that is, before any running clock has counted some time *d*.
Take a snapshot of a door with an unread call. In one run it is cut off, refuses after a time *r*, and is resumed at once. In another it is frozen for that same *r*, and refuses nothing. Then the cut heals.
Every machine has the same state in both runs. The second must serve the call if the others have counted less than *d*, and so the first does too.

- If the others were suspended meanwhile, they have counted nothing, whatever *r* is. No system avoids that.
- If they were running, the same holds for every refusal that is quicker than *d*. Here *d* is 250 ms for a door that must hear from a leader first, and otherwise 1.5 s. A door that is overloaded, or has had no leader for long, refuses at once.

**What the proof leaves open.** It covers the first two cases if (e) such a door refuses at once. Holding each refusal for *d* would close them while other clocks run, but an overloaded door would then keep all that it sheds.
It does not cover the third case, if the machine forgets more than *d*. A round of heartbeats before each entry is appended would close that, and add a round trip to every call. Neither was built. Making only logged refusals final would close all three, and gives up (b).

**Tried and dropped.** Judging by the entry that would have the call: any step of the clocks then failed the first call after it. And counting from what the disk remembers, while a door has yet to hear the time: that failed the first calls after each blackout.
On paper: a door that has been cut off refuses payments for a second longer, as if they had lain unread. That adds a second to every outage, and leaves every other quick refusal as it is.
Also on paper: giving up calls at every gain of the id clock, which would drop every terminal of the cluster at a step of the wall clocks.

**Test.** `TestAResumedDoorDoesNotRepeatACallThatItRefused`, `TestAResumedDoorThatNobodyHasHeardSinceDoesNotRepeatACallThatItRefused`, `TestADoorThatIsResumedAtOnceDoesNotRepeatACallThatItRefused` and `TestAResumedDoorDoesNotRepeatARefusedCallHoweverLateItReadsIt`.
`TestADoorThatForgetsOnlyAMomentDoesNotRepeatACallThatItRefused` has the first case, and is expected to fail.
The seeds take a refusal as unknown if its call was unanswered at a snapshot. One that the machine had yet to read was [a bug of its own](resumed-door-reads-a-refused-call.md).

**Cost.** About seven bytes in each call between servers. A machine whose clock stood still while the others missed it looks resumed, so its terminals must connect again.
