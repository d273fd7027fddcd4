# With distant sites, a busy shard could no longer split

**Kind:** hang. **State:** fixed. **Found by:** a tester of [the fix that caused it](witnesses-lag-100-ms.md), before any release.

**How it showed.** At 100 payments a second, with round trips of 100 or 130 ms, `grow` had not ended after 40 s. The second release took 5 to 8 s.

**Cause.** In its pause of 400 ms the parent must settle its entries, and then the child its copies. Each now waits for witnesses too.

**Fix.** Each pause that runs out makes the next 400 ms longer, up to 1.2 s.

**Test.** `TestABusyShardSplitsThoughItsServersAreFarApart`, with round trips of 100 to 190 ms. Beyond 200 ms no entry waits for witnesses.

**Cost.** Calls to such a parent wait longer than P448's 400 ms. On a crowded machine, the tester's `grow` took 31 s at 130 ms, and 36 s at 180 ms.

**It came back with [offers](../offers.md),** before any release: the same test failed at 190 ms. The parent pauses only for a child that is under 300 to 600 ms behind,
and at that distance one that keeps up is about that far behind. The allowance now grows by the parent's quickest round. The test is unchanged.
