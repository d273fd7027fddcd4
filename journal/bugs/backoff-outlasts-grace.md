# After an outage, the client's backoff outlasted a waiter's grace

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** Two sites of three came back, and waiters that had never stopped asking were dropped.

**Cause.** The outage had raised two delays above the 6 s of grace: up to 24 s at a server that says only `unavailable`, and up to 16 s for a handshake with a frozen one.

**Fix.** While an `Await` or a `Renew` is open, the first delay stays at 1.5 s, and other servers are tried beside a handshake that has taken a second.

**Test.** `moving.txt` and `search.txt` in `internal/clientcore/testdata`.

**Tried and dropped.** Only on paper: a short limit on every handshake. In a rush, or on a slow line, a waiter would never finish one.

**Cost.** While a shard has no majority, each of its waiters that has no other business changes servers every 1.5 s.
