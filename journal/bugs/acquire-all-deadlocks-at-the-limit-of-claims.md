# `AcquireAll` deadlocks for ever at a terminal's limit of claims

**Kind:** crash or hang. **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P363, `AcquireAll` takes every lease or none, and cannot deadlock; P14.
**Takes:** plain use: a terminal has over 64 calls of `AcquireAll` under way on one shard. No two want the same account.

**How it showed.** Expected: each of 100 calls, for two accounts, gets both or is refused.
Got: after 75 s none has returned. 64 accounts stay locked, and their leases renew for ever, since nobody waits for them.

**Cause.** 64 calls take their first lease, which uses up `claims_per_terminal` (internal/shard/lease/queue.go:41). Each second `Acquire` is refused as `quota`. The client takes that for a passing refusal (internal/clientcore/call.go:221), and repeats it while `AcquireAll` keeps the first lease (client/acquire.go:135).

**A fix to try:** when a later `Acquire` meets `quota`, release what is held, and begin again or return the error.
**Elsewhere:** by reading, one call for 65 resources hangs too, and so does `Try`. A gateway has the same at 20,000. Calls that wait for `quota` have no place, so later ones overtake them.

**Test.** [Its script](../../internal/lab/bugs/testdata/acquire-all-deadlocks-at-the-limit-of-claims/run) is expected to fail. Its finder saw it in 3 of 3. The control, with 30 calls, passed 2 of 2.
