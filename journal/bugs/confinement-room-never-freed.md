# One stolen till stopped its member from confining any terminal, for ever

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A till confined numbers that did not exist until its member had its share. An operator lifted them all and revoked them, and the member still could not suspend a real till.

**Cause.** The room counted every terminal that had ever been confined, since a lifted confinement was kept for its version.

**Fix.** A confinement takes room only while it forbids something and its terminal is not revoked. A member keeps at most 1,024 lifted ones. Then they are forgotten, and the highest of their versions becomes that of all its unconfined terminals, so late calls are still refused. [Every member has a part](rooms-taken-in-turn.md) of the room too.

**Test.** `TestAConfinementTakesRoomOnlyWhileItCanRestrict` and `TestLiftedConfinementsAreForgottenAndStillRefuseLateCalls` in `internal/shard`, and `TestTheRoomForConfinementsCanBeFreed` in `client`.

**Tried and dropped.** Deleting a confinement at its terminal's revocation. A shard that holds a debit looks at the signer's confinement, in case the coordinator has missed the change, and that coordinator may have missed the revocation too.

**Cost.** One new kind of row. A terminal that was never confined may have a version above zero, and a call that read it just before the forgetting must read again. Copies that all forbid nothing are not called partial, whatever their versions.
