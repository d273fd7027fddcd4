# A line that thousands of terminals share stays full

**Kind:** hang. **State:** partly fixed. **Found by:** runs of the peak on 48 machines.

**How it showed.** A load machine's host withheld over half of its time, and its 15,600 terminals then stalled on the way to their doors. One run failed 52,915 clean payments. With the fix below, another failed 20,017. The servers were healthy, and no answer was wrong.

**Cause.** Once the line's queue is long, every connection resends what is only late, and clients dial other servers. That traffic keeps the line full.

**Fix.** Clients [ration their handshakes](../shared-uplink.md).

**What is left.** TCP's own resends can sustain it, even with the kernel's usual timing and with far fewer pings. Terminals whose payments go through a gateway share a few connections, which TCP does slow down.

**It is worse than at `ceb0ca6`.** 3,000 terminals made the peak's mix at 480 payments a second, which takes 2.7 Mbit/s each way. They were behind a bridge in its own network namespace, whose `tbf` allowed 5 Mbit/s with 200 ms of queue, and 1 Mbit/s for 4 s.
These ran side by side, once each, on a crowded machine whose stalls often filled the line before it was narrowed.

| Clients | Failed, of about 28,000 | Resends had died down by the end |
|---|---|---|
| `ceb0ca6` | 653 | Yes |
| `4b30034b` | 3,923 | No |
| That, keeping a silent standby eight times as long | 4,735 | No |
| Swapping only to a standby that answers within 100 ms | 3,624 | No |
| Both, and not pinging a standby that was slow just before | 2,775 | No |
| All that, with every wait stretched by the last ping's round trip | 503 | Yes |
| Never watching for silence | 43 | Yes |

Once a round trip takes over 200 ms, each call brings a ping on both streams, and a lost ping brings a swap or a handshake. In a like run, pings rose from about 600 a second to 1,600, beside 1,000 calls.
`ceb0ca6` put its pings off after a late one. [Hints](../hints.md) replaced that, but a door hints only at its own lag, and not at the line's.

**Tried and dropped.** Each row after the second. The stretch is the guess that caused [standby-late-after-slowness](standby-late-after-slowness.md), and without it none recovered. Six simpler forms of it failed 1,375 to 3,914, under worse stalls. In the model, only the last row passes.
On a line of 4 Mbit/s, keeping both silent streams for 30 s or more failed 3,844 against 3,963, and with TCP's usual timing and more patient keepalives too, 3,626.
Not tried: a door could read a socket's queueing delay from the kernel, and tell the client to be patient for some seconds.

**Test.** `TestTillsRecoverOnceTheirSharedUplinkDoes` passes. `TestTillsRecoverOnASharedUplinkThatOnlyHadRoomForTheirPayments` is expected to fail. Its line is a model, in which handshakes matter more than they do on a real one.
