# The simulator stopped a replica, and had its door say that it was quick

**Kind:** a faulty test. **State:** fixed. **Found by:** the simulator's fresh seeds.

**How it showed.** In seed 180588124109, one of 3,148, both followers' disks began to take 0.97 s. Their leader took one of them for quick, kept its short timeout, and stepped down. A payment then missed its 5 s.

**Cause.** While a flush writes Pebble's manifest, the simulator gives no other thread a turn, since one that met Pebble's lock would never give it back. That stopped a replica between two rounds of work, where nothing times it.
A real replica waits for that lock only inside a round, so its door tells the others how long it has been busy.

**Fix.** The simulator counts that wait as work. No rule, limit or fault changed.
Later the wait itself went, from both: a view now leaves its snapshot to another goroutine ([history-once](../history-once.md)).

**Test.** That seed, which fails without the fix.

**Cost.** None.
