# One stall turned a standby off, and on a long path for good

**Kind:** broken promise (a standby takes over in 150 to 350 ms). **State:** fixed. **Found by:** a tester of the fix for [slow-door-reconnect-storm](slow-door-reconnect-storm.md).

**How it showed.** A voter's path stalled once for 2.5 s. When a path went dark 2 s later, its vote took 8.4 to 8.8 s, and not 0.4 s. From 150 ms away the same happened 30 s later. Payments with a timeout of 5 s aborted.

**Cause.** After a late ping, only `take_over` made a client swap, and it pinged later too. Any ping over 125 ms kept the worst slowness in mind for 10 s more.

**Fix.** In both clients, a standby that answers within 50 ms, besides [the round trip](ceiling-holds-a-distant-terminal.md), takes over whatever the slowness. While either stream answered its last ping so, pings are not put off.
Only a sign that is at least half as bad prolongs the slowness. All those votes then took 0.4 s.

**Test.** The scripts about a stall in `internal/clientcore/testdata/distance.txt`, which both clients run.

**Tried and dropped.** Taking a stream for prompt when a call's answer came just after a ping. Slow doors do that by chance: the burst failed 7 and 531 payments.

**Cost.** None was seen in the burst. Side by side, on a crowded machine and with three busy loops on the servers' core, it failed 4 and 0 payments with this fix, and 27 and 666 without. Such runs vary widely.
For 10 s after *both* streams were slow, the first ping may still come up to 2.4 s late: see [standby-late-after-slowness](standby-late-after-slowness.md). No format changed.
