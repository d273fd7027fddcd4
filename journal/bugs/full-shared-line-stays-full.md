# A line that thousands of terminals share stays full

**Kind:** hang. **State:** partly fixed. **Found by:** runs of the peak on 48 machines.

**How it showed.** A load machine's host withheld over half of its time, and its 15,600 terminals then stalled on the way to their doors. One run failed 52,915 clean payments. With the fix below, another failed 20,017. The servers were healthy, and no answer was wrong.

**Cause.** Once the line's queue is long, every connection resends what is only late, and clients dial other servers. That traffic keeps the line full.

**Fix.** Clients [ration their handshakes](../shared-uplink.md).

**What is left.** TCP's own resends can sustain it, even with the kernel's usual timing and with far fewer pings. Terminals whose payments go through a gateway share a few connections, which TCP does slow down.

**Test.** `TestTillsRecoverOnceTheirSharedUplinkDoes` passes. `TestTillsRecoverOnASharedUplinkThatOnlyHadRoomForTheirPayments` is expected to fail. Its line is a model, in which handshakes matter more than they do on a real one.
