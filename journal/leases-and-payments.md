# How leases and payments share an account

**Problem.** A lease on an account must mean something for money, and a merchant's account may have 5,000 waiters while customers keep paying it.

| Option | What goes wrong |
|---|---|
| A lease is advisory | A holder reads the balance, and it falls before it writes |
| A lease blocks every leg | A locked merchant is not paid |
| Debits without the token are refused | Ordinary payments fail whenever anyone takes a lock |
| Debits without the token join the queue | Behind a few 10 s leases, each reaches its 10 s deadline first |
| **Credits pass; debits without the token wait, and all are prepared at the next handover** | Chosen |

Only the last was built. Preparing a debit takes no time, so the waiters lose nothing, and a debit waits for one lease at most. A waiting debit counts as a waiter
for the maximum hold; otherwise a holder with an empty queue could renew for ever over it.

**When may the next lease be granted?** "Highest token seen" fencing lets in a stale write that beats its successor's, and lets a liar lock everyone out with a large
number. Tollgate is both the lock and the storage, so it can ask for more: the token must be current. That leaves payments which were prepared in time and are still open.
They pin the slot. Releasing the pin when the commit reaches the fence's shard is too early, since the debit may be on a third shard that has not heard
(`spec/` has the counterexample). So the pin lasts until the coordinator has logged every shard's acknowledgement.

That costs a handover two more rounds after a fenced commit, and only when there is a third shard. The holder itself is told as early as for any payment.
