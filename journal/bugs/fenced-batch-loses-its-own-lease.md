# A long batch of fenced payments loses its own lease

**Kind:** promise. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P242, P364, and P358: renewals are never held back.
**Takes:** plain use, with a terminal's credentials: `PayAll` under `lease.Fence()`, with no fault and no waiter.

**How it showed.** Expected: a lease of 10 s renews itself, and 120,000 payments commit. So they do without fences.
Got: the lease runs out after 13 s, and 39,936 are told as committed. With a lease of 4 s, 20,000 suffice, and 4,829 aborted as `stale_token`.

**Cause.** a fenced `Pay` is outside the client's window (internal/clientcore/call.go:42, window.go:67). So `PayAll` keeps 16,384 in the stream (client/many.go:61).
The door reads 4,000 requests a second (internal/server/door/session.go:228), and cannot slow the client by its window. Each `Renew` lies behind them for about 5 s, and the second comes too late.

**A fix to try:** let only a few fenced payments for each lease skip the window.
**Elsewhere:** sdk/node/src/core/call.ts:92 has the same rule. That terminal's votes, `Await`s and other leases wait in the same stream.

**Test.** [Its script](../../internal/lab/bugs/testdata/fenced-batch-loses-its-own-lease/run) is expected to fail. Its finder saw it in 2 of 2. The control passed 2 of 2, and a gateway 1 of 1. At `3733f8fe` it showed in 1 of 4 runs.
