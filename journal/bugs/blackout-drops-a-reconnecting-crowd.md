# After a blackout, a crowd of waiters is dropped while it connects again

**Kind:** promise (Fairness). **State:** open. **Found by:** a tester, at `71c58930`, whose lines are those cited.
**Promise:** P639, all have a new 6 s after the return of a waiter whose door was away; P236, P15.
**Takes:** an ordinary fault: the leader restarts with the doors, and the waiters need over 6 s to come back.

**How it showed.** Expected: they have up to 18 s, as when only the doors restart.
Got: of 500 that return in 10 s, about 170 are told `not_waiting`.
Without the script's limit on connections, on three cores, 5,000 terminals came back in time. Of 12,000, over 11,900 were dropped, in two runs. Crowds that large also failed two of three controls.

**Cause.** the fix of restarted-doors-drop-waiters renews everyone's period only for a waiter marked `left` (internal/node/leader/waiters.go:134). A new leader knows no waiter's door (leader.go:238), so it marks none (waiters.go:246).

**A fix to try:** take each waiter's first call in a term for such a return. The bound of 18 s stays.
**Elsewhere:** any election that comes with the loss of a door. waiters-dropped-while-all-doors-are-down needs a fix of its own, since nobody returns in time there.

**Test.** [Its script](../../internal/lab/bugs/testdata/blackout-drops-a-reconnecting-crowd/run) is expected to fail. Its finder saw it in 3 of 3. The control passed 2 of 2.
