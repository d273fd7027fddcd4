# Live waiters lost their places when their door came back during a cut

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** a tester of the fix for [dead-waiter-keeps-a-lock-for-an-outage](dead-waiter-keeps-a-lock-for-an-outage.md).

**How it showed.** One shard of six was cut off for 20 s, and the follower at which twelve clients waited was paused for 2 s, or restarted. Four to seven of them were told `not_waiting`.

**Cause.** A waiter was excused only while its last door could not be heard. The clients had left that door, and were trying those that could not reach the leader. When it came back, their silence counted again.

**Fix.** The leader remembers that a waiter's door has been silent, or has connected afresh, since the waiter was last heard, and excuses it for as long as half of the servers are out of reach.

**Test.** `TestAWaiterIsNotBlamedInACutOnceItsDoorHasBeenAway` in `internal/node/leader`.

**Tried and dropped.** Noting only a silent door. A restart is too quick for that, and the case still failed three runs of three.
On paper: excusing every waiter in such a cut. That would also cover a client that leaves a door which stays up, but no dead waiter would be dropped during an outage.
That case is part of [the known issue](dead-waiter-keeps-a-lock-for-an-outage.md).

**Cost.** A dead waiter whose door was away for a moment now keeps its place until the cut ends, or its turn has come and gone.
