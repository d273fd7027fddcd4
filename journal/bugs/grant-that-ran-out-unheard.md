# A waiter whose short lease ran out unheard was told that it had been silent

**Kind:** wrong answer. **State:** fixed. **Found by:** testers, as a lead of the first search for bugs.

Lead L14.

**How it showed.** Under faults, a few waiters with a TTL of a second or less were told that the cluster had not heard from them. A test gets the same by letting a waiter's turn come and go between two of its calls.

**Cause.** The waiter was granted in its turn, and the lease ran out before it asked again. The cluster rightly said that its wait or its lease was over. Both clients replaced that with the first reason alone.

**Fix.** The clients and docs/leases.md give both reasons. The code is still `not_waiting`, and the remedy is the same. The cluster keeps nothing of a ticket that has ended, so it cannot say which.

**Test.** `TestAWaiterIsToldThatItsLeaseMayHaveRunOutUnheard` in `client`.

**Cost.** None.
