# A client with more watchers than its window never told some of them of a change

**Kind:** other promise (a stale answer that lasts). **State:** fixed. **Found by:** a tester of the leases.

**How it showed.** Of a terminal's 700 watchers, 58 to 89 still showed their locks as free 30 s after they were taken.

**Cause.** Held reads go newest first once the oldest has waited half a second. Each watcher that was answered asked again, and was then the newest.

**Fix.** In both clients, `Watch` and a waiting `Feed` have a rank of their own, which always goes oldest first. Other reads no longer queue behind them.

**Test.** The last script in clientcore/testdata/window.txt.

**Cost.** None.
