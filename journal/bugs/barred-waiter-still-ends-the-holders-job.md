# A waiter that has lost its right still gets the holder's job killed

**Kind:** promise. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P243, the maximum hold stops only as many leases as the waiters need; P568, members that `--share` leaves out lose their access; P242.
**Takes:** plain use: stop sharing a pool, or suspend a member (`CASE=suspend`), while it waits.

**How it showed.** Expected: nobody who may be granted waits, so the owner's two jobs renew until they end.
Got: both are killed at the maximum hold, with exit code 5. The waiters are then passed over, and the pool stands idle. Until then they are told their places, and never that they have lost the right.

**Cause.** only `promote` (internal/shard/lease/queue.go:214) asks whether a waiter may still hold the lease. `wanted` (pool.go:106) counts every waiter, and `receiveAwait` (internal/node/leader/waiters.go:148) keeps a barred one alive. No operator's command removes a waiter, short of revoking it.

**A fix to try:** refuse a barred waiter's `Await`, so that it is dropped, or take it out of the queue when the right is withdrawn.
**Elsewhere:** a removed delegate, and a confined till.

**Test.** [Its script](../../internal/lab/bugs/testdata/barred-waiter-still-ends-the-holders-job/run) is expected to fail. Its finder saw it in 3 of 3, and `CASE=suspend` 1 of 1. Controls passed 2 of 2.
