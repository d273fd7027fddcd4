# After a restart, a terminal's waiting jobs lock it out for good

**Kind:** crash or hang. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P571, P22, P14, P96.
**Takes:** an ordinary fault. One terminal has 180 `tollgate lock` jobs, and one of three servers is down for 5 s. Or (`CASE=one`) it has 63, within every limit, and the only server restarts. 45 recovered.

**How it showed.** Expected: the jobs reconnect, and run.
Got: none runs. Holders are killed, and waiters lose their places or hang. No new command of that terminal is served. One such storm still went on after ten minutes, with 36 jobs for each door: 51,000 handshakes at each, and under 400 requests.

**Cause.** a handshake costs 200 of a terminal's 4,000 requests a second, and that debt stops all its connections (internal/server/door/costs.go:99, metered.go:74). A client with an open `Await` dials again every second, with no budget (internal/clientcore/dial.go:226, budget.go:20).
Over 20 such clients for each door add debt faster than it is paid. Connections beyond 72 also evict the older (caller.go:188).

**A fix to try:** back off from a door that has finished the handshake. Keep handshakes' debt off established connections.

**Test.** [Its script](../../internal/lab/bugs/testdata/waiting-jobs-lock-their-terminal-out/run) is expected to fail. Its finder saw it in 2 of 2, and `CASE=one` 2 of 2. Controls passed 2 of 2.
