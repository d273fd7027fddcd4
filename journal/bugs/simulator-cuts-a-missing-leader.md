# The simulator crashed as it cut off a leader that it could not find

**Kind:** a faulty test. **State:** fixed. **Found by:** the simulator's fresh seeds.

**How it showed.** Seed 929348813128 ended in a nil pointer, in the spell of partial partitions.

**Cause.** That spell may pick a shard's leader. Just then the leader called itself "catching up", so there was none to pick.

**Fix.** It takes the first replica then. Every other seed runs as before.

**Test.** That seed, which fails without the fix.

**Cost.** None.
