# A step of the holder's wall clock ends its lease

**Kind:** promise. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P118 and docs/protocol.md, wall clocks may jump; P242, P364; docs/leases.md, which assumes only something of monotonic clocks.
**Takes:** an ordinary fault: the holder's wall clock steps ahead by more than its lease has left, which is 7 to 10 s by default. NTP does that to a machine that has just started.

**How it showed.** Expected: the lease goes on renewing, since no time has passed.
Got: in Go and in Node it ends at once, as "ran out before it could be renewed". The cluster still holds it. `tollgate lock` uses the same `Lease`, so its job would be killed.

**Cause.** both clients notice a suspended machine by the wall clock (client/lease.go:128, sdk/node/src/lease.ts:59), and cannot tell that from a step. No page says so, and journal/bugs/node-lease-after-suspension.md gives the cost as "None".

**A fix to try:** count suspensions by a clock that cannot be set: `CLOCK_BOOTTIME`, which servers already read, or `os.uptime()`. That would also notice a suspension during which the clock was set back.

**Test.** [Its script](../../internal/lab/bugs/testdata/clock-step-kills-a-live-holder/run) is expected to fail. Its finder saw it in 2 of 2, in both clients. The control, a step back, passed 2 of 2.
