# An audit leaves unchecked a server that was down, and is back

**Kind:** other promise. **State:** fixed. **Found by:** CI, under the race detector.

**How it showed.** `TestAnAuditOutlastsAReplicaThatPassesItsCutInASnapshot` reported "connection refused" of a server that was ready.

**Cause.** Holding a cut calls every server every 2 s. After one such call had failed, gRPC gave its error to every other until its next try, which it puts off by up to two minutes.

**Fix.** A call on a connection whose last try failed dials afresh. Backups use the same connections.

**Test.** `TestAServerThatWasDownIsReadAsSoonAsItIsBack`

**Cost.** Each call to a server that is down tries to connect.
