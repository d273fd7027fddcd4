# After a stall, a standby in a further site could not take over

**Kind:** broken promise. **State:** fixed. **Found by:** a tester of the fix for [slowness-never-ends-on-a-long-path](slowness-never-ends-on-a-long-path.md).

**How it showed.** A voter's door was 10 ms away, and its standby 80 ms. Its own network stalled once, and then the path to its door went dark. Its vote took 8.7 s, and a payment with a timeout of 5 s aborted.

**Cause.** A client kept one round trip, the least of its streams'. So a further standby always seemed late, and was not trusted to take over while things had lately been slow.

**Fix.** Each stream has its own round trip, in both clients. The vote then took 0.65 s.

**Test.** `distance.txt` in `internal/clientcore/testdata`, which both clients run.

**Tried and dropped.** Nothing.

**Cost.** None was found. With two busy loops on the servers' core, [the burst](slow-door-reconnect-storm.md) passed four runs of four, and three of four without this fix.
