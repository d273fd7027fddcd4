# A distant process never gets a free lock while a near one has its credentials

**Kind:** promise (Fairness). **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P14; journal/late-attempts.md, a live attempt that is overtaken "takes one more round trip".
**Takes:** plain use: two processes of one terminal. One takes any lock on the shard several times a second. The other's round trip is over about 0.6 s, as by satellite.

**How it showed.** Expected: the far job gets its free lock after a retry.
Got: it gives up after 30 s, while over 200 near jobs run. It ends with `stale_serial`, or `unavailable` if an attempt was on its way.

**Cause.** the terminal's mark rises with the near process's clock (internal/shard/lease/serials.go:59). A refused client asks again with `current` plus twice its pause (internal/clientcore/call.go:236). The mark meanwhile rises by the pause plus a round trip, and the pause is at most 500 ms (call.go:278).

**A fix to try:** add the time since the refused attempt was sent, and double the margin at each refusal.
**Elsewhere:** sdk/node/src/core/core.ts:308. By reading, slow syncs do the same to a process whose clock is behind the other's.

**Test.** [Its script](../../internal/lab/bugs/testdata/near-process-starves-a-far-ones-acquire/run) is expected to fail. Its finder saw it in 4 of 4 at 750 ms, and 2 of 3 at 600 ms. The control passed 4 of 4. At `3733f8fe`, on crowded cores, it showed in none of 4 runs, but its cause is unchanged.
