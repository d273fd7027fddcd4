# A salvage dropped a confirmed payment that a disk had

**Kind:** lost data. **State:** fixed. **Found by:** a tester of the restores, on real processes.

**How it showed.** A shard's only survivor had stopped before a later election. Its last payment was neither kept nor listed.

**Cause.** A later leader may have replaced that tail, so it was cut off.

**Fix.** It is listed, as `unconfirmed`.

**Test.** `TestATailThatALaterLeaderMayHaveReplacedIsKeptOrListed`.

**Cost.** None.
