# With distant sites, live holders lost short leases

**Kind:** other promise. **State:** fixed. **Found by:** a tester of [the fix that caused it](witnesses-lag-100-ms.md).

**How it showed.** With round trips of 130 ms and 100 payments a second, 5 or 6 of 8 jobs under `lock --ttl 1500ms` were stopped within 20 s. The second release kept all.

**Cause.** A renewal is an entry, which takes up to three round trips. A client waited a third of what was left before the next, so each had to take under two fifths of the lease.

**Fix.** [Renewals overlap](../keeping-leases.md#renewals-overlap), in both clients. A lease must still be [longer than an election](short-lease-ends-at-a-handover.md), which takes over a second at that distance.

**Test.** `TestALeaseIsKeptThoughItsAnswersAreSlow`, "a lease of a second is kept…" in `sdk/node/test/leases.test.ts`, and `TestALeaseOfASecondCanBeKeptBetweenDistantSites`. That one used to time single renewals, and now keeps a lease.
