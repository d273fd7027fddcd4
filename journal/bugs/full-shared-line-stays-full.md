# A line that thousands of terminals share stays full

**Kind:** hang. **State:** partly fixed. **Found by:** runs of the peak on 48 machines.

**How it showed.** A load machine's host withheld over half of its time, and its 15,600 terminals then stalled on the way to their doors. One run failed 52,915 clean payments. With a budget for handshakes, others failed 16,000 to 20,017. The servers were healthy, and no answer was wrong.

**Cause.** Once a round trip took over 200 ms, each call brought a ping on both streams, and each invitation a check. Silence closed streams, and brought handshakes. TCP sent each connection's next packet four times.
Together that was two to four times the payments' own traffic, so the line stayed full.

**Fix.** [What clients and doors send falls as answers slow](../shared-uplink.md).

TCP's pauses are [bounded too](../shared-uplink.md#waking-sooner), on Linux 6.15 and later.

**What is left.** The backlog must still cross the line, with as much again of pings, acknowledgements and copies. After a stall of 5 s, waits are normal 6 to 7 s later on a line that is a third used, and 13 s later on one that is half used, where a few payments time out. The target of 3 s is out of reach with pings as they are.

**Tried and dropped.** These ran on `4b30034b`, with 3,000 terminals behind 5 Mbit/s that fell to 1 Mbit/s for 4 s: once each, side by side on a crowded machine.

| Clients | Failed, of about 28,000 | Resends had died down by the end |
|---|---|---|
| `ceb0ca6` | 653 | Yes |
| `4b30034b` | 3,923 | No |
| That, keeping a silent standby eight times as long | 4,735 | No |
| Swapping only to a standby that answers within 100 ms | 3,624 | No |
| Both, and not pinging a standby that was slow just before | 2,775 | No |
| All that, with every wait stretched by the last ping's round trip | 503 | Yes |
| Never watching for silence | 43 | Yes |

That stretch was the guess that caused [standby-late-after-slowness](standby-late-after-slowness.md). The fix stretches only after two late pings in a row.

**Test.** `TestTillsRecoverOnASharedUplinkThatOnlyHadRoomForTheirPayments` and `TestTillsRecoverOnceTheirSharedUplinkDoes`, whose line is a model; `line.txt` in `internal/clientcore/testdata`; `TestTerminalsAreCheckedLaterWhileManyAtTheirAddressSpeakLate`.
`TestWaitsAreNormalWithinThreeSecondsOfALinesStall` is expected to fail.

**Cost.** While a line lags, and until the next prompt answer, a dark path to a door takes up to 4 s to notice. A lost packet costs a terminal 200 ms, and not 50.
