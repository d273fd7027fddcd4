# A new leader dropped the log that followed the snapshot it had offered

**Kind:** needless work. **State:** fixed. **Found by:** the simulator.

**How it showed.** A replica's donor was killed, and the next leader offered a view one entry older. The replica copied that, and then had to copy a third.

**Cause.** The leader kept the log after the copy that the replica had last asked for, in place of the log after its own offer.

**Fix.** It keeps the log after the older of the two.

**Test.** `TestACopyStartsAgainIfItsDonorIsLost`, which showed it once entries had grown by a byte.

**Cost.** None.
