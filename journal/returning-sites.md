# Where to invite a voter that has moved

## The problem

The first version of [standbys](standby.md) survived the loss of a site, but not its return. After the partition healed, 1.1% of clean payments timed out, for the 18 s until [the run](../docs/results/runs.md#machines-site) ended (`1ef89cc`).
The doors of that site reported listeners that had long since moved. A leader invited each voter only at the door that had reported it last, so the invitations went to dead connections.

## The options

| Option | Result |
|---|---|
| Invite at the newest door, and rely on the first write to a dead connection drawing a reset. | This was the first version, which failed as above. |
| **Invite at every door that reports the voter, and have an isolated door close its streams.** | Chosen. It also removed the leader's code for choosing among doors. |

## The choice

A leader invites a voter at every door where it is known, up to three. A door that is isolated closes the streams that it has told to leave, so it has none to report when it comes back.
`TestADoorThatComesBackDoesNotTakeAVoterThatHasLeftIt` and `TestADoorThatIsCutOffForgetsOnlyThoseItSentAway` cover the two halves.

## What we got wrong

We counted on that reset. But each door had already written `leave` into the partition, so TCP was presumably backing off, and sent nothing. Freezing a process on one machine cannot show this,
because the kernel goes on working. It took separate machines to find it.
