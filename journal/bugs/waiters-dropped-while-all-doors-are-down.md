# Every waiter loses its place if the doors start 6 s after the other servers

**Kind:** promise (Fairness). **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P236, P14, P96; docs/leases.md, "its silence does not count at all while half of the servers are unheard".
**Takes:** an ordinary fault, with servers that are only doors: a blackout after which they start last, or (`CASE=doors`) all doors down for over 18 s.

**How it showed.** Expected: three of six servers are unheard, and no terminal can reach the shard, so four waiting jobs keep their places and run.
Got: all four exit with `not_waiting`.

**Cause.** `excuseWaiters` (internal/node/leader/waiters.go:240) uses `Topology.CutOff` (internal/base/domain/topology.go:204), which counts only servers with replicas. So a leader that hears no door is not cut off.
A new leader also knows no waiter's door (leader.go:238), so it gives 6 s, and not the 18 s of an unheard door.

**A fix to try:** count a leader as cut off while it misses half of the servers that take terminals. Excuse a waiter of unknown door while any door is unheard.
**Elsewhere:** `Entry.CutOff` has the same source, so short leases run out unheard meanwhile.

**Test.** [Its script](../../internal/lab/bugs/testdata/waiters-dropped-while-all-doors-are-down/run) is expected to fail. Its finder saw it in 3 of 3, and `CASE=doors` 2 of 2. Controls passed 3 of 3.
