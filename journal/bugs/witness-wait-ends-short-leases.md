# With distant sites, live holders lose short leases

**Kind:** other promise. **State:** open. **Found by:** a tester of [the fix that caused it](witnesses-lag-100-ms.md).

**How it showed.** With round trips of 130 ms and 100 payments a second, 5 or 6 of 8 jobs under `lock --ttl 1500ms` were stopped within 20 s. The second release kept all.

**Cause.** By reading: a renewal is an entry, which now takes up to three round trips. A client waits a third of what is left before the next, so each must take under two fifths of the lease.

**Fix.** None has been tried. Renewing sooner would allow a half. The fix that caused it stays, since its bug lost payments.

**Test.** `TestALeaseOfASecondCanBeKeptBetweenDistantSites` is expected to fail.
