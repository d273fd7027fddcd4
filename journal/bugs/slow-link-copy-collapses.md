# A copy over a slow link filled it with repeats

**Kind:** hang. **State:** fixed. **Found by:** limiting the link to a real server that had an empty disk.

**How it showed.** At 3 Mbit/s, 10 MB of rows had not arrived after 335 s, and the link had carried 125 MB. At 20 Mbit/s, one pause of a second could start the same. Segments had the same fault.

**Cause.** A replica asked again if nothing had come for 500 ms, and each request was answered with 2 MB. Below 33 Mbit/s, one repeat made the next burst late, and so caused another.

**Fix.** [One copier](../snapshots.md#flow-control) serves rows and segments. It never asks for bytes that may still be queued, and sizes its bursts to the link.
A connection between servers also stays open while any bytes arrive. It used to need a whole packet every 3 s, which a full append takes below 1.4 Mbit/s.

**Test.** `TestACopyUsesMostOfAnyLinkAndSendsNothingTwice` and the others in `internal/node/copier`; `TestALatePieceOfABurstIsNotCopied`; `TestAPacketMayTakeLongToArrive`.

**Cost.** A copy takes six round trips to reach its full speed.
