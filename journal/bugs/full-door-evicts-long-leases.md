# A full door closed the connections of long leases

**Kind:** other promise (P364). **State:** fixed. **Found by:** a tester, which was a model.

**How it showed.** Idle tills filled a door, and four of six jobs under `lock --ttl 30s` were killed.

**Cause.** A connection counted as keeping a lease for 6 s after it had asked, and such a lease is renewed less often.

**Fix.** It counts for as long as the answer grants, or until the release. Going by the request would miss a grant that comes to an `Await`, and would believe a time that was refused.
Only the latest lease is remembered by name, so that a gateway's thousands take no memory. Any other counts until it would have run out.

**What is left.** If the member with the most connections keeps a lease on every one, one still goes. Otherwise a member could keep all others out by taking leases.

**Test.** `TestAConnectionKeepsALongLeaseUntilItEnds`.
