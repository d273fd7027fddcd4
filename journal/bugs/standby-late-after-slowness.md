# For 10 s after both streams were slow, a standby takes over late

**Kind:** broken promise (a standby takes over in 150 to 350 ms). **State:** fixed. **Found by:** a tester of the fix for [slowness-never-ends-on-a-long-path](slowness-never-ends-on-a-long-path.md).

**How it showed.** In a script. Both of a client's streams answer a ping 2 s late, as when its own network stalls. A second later the path to its door goes dark, and it makes a call. The standby takes over after 2.45 s.
If the server itself dies, the standby's server says `take_over`, and nothing is late.

**Cause.** For 10 s after such answers, the client puts its next ping off by up to 2.4 s. It cannot tell a stall that is over from doors that are still overloaded, and those [collapse under prompt pings](slow-door-reconnect-storm.md).

**Fix.** [A door says when it is behind](../hints.md), so the client no longer guesses. Only that puts a ping off, and only until the door's next batch, or for 2 s more than it was behind.

**Test.** `TestAStandbyTakesOverInTimeAfterBothStreamsWereSlow` in `internal/clientcore`.

**Tried and dropped.** On paper: pinging the standby once more just after its late answer, to learn that the stall is over. A slow door reads in bursts, and may answer that one promptly.
When a stream was [taken for prompt by chance](slowness-never-ends-on-a-long-path.md), a burst failed up to 531 payments, which is worse than this bug.

**Cost.** None.
