# A door that lost its route to one group of servers used no relay

**Kind:** hang. **State:** fixed. **Found by:** a tester of the network.

**How it showed.** Door 7 could not reach servers 4 to 6, though every other path worked. Its till was refused for the whole cut.

**Cause.** Relays were sought only among the mates of the two ends, and a door has none.

**Fix.** When no mate will do, and the two ends share no shard, any server with replicas relays, if its report says that it reaches the other end.

**Test.** `TestATillIsServedInACutWhileAnyDoorReachesItsShard`, and `TestATillIsServedWhateverPathsAreCut`, which cuts random paths with and without a balancer.

**Tried and dropped.** Letting such a relay join a shard's own replicas too. A shard whose replicas were all cut apart then went on through other servers, where `drill no-majority` requires a refusal.

**Cost.** None.
