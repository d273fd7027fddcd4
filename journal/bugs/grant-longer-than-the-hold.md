# A grant is not cut to a lowered maximum hold

**Kind:** wrong help text. **State:** refuted. **Found by:** testers, as a lead of the first search for bugs.

**How it showed.** Lead L37: with a maximum hold below a waiter's ttl, it is granted the whole ttl.

**Cause.** That is the design. leases.md and api.md say that the hold stops renewals, and that an owner has its resource back within one `max_lease`.

**Fix.** `tollgate max-hold --help` now says so too.

**Test.** None.

**Tried and dropped.** Cutting the grant. It would not bound a lease that was granted before anyone waited, and with a short hold a waiter's lease could end before it had heard of it.

**Cost.** None.
