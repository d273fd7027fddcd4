# A door that lost its route to one group of servers used no relay

**Kind:** hang. **State:** fixed. **Found by:** a tester of the network.

**How it showed.** Door 7 could not reach servers 4 to 6, though every other path worked. Its till was refused for the whole cut.

**Cause.** Relays were sought only among the mates of the two ends, and a door has none.

**Fix.** When no mate will do, any server with replicas relays, if its report says that it reaches the other end.

**Test.** `TestATillIsServedInACutWhileAnyDoorReachesItsShard`, and `TestATillIsServedWhateverPathsAreCut`, which cuts random paths with and without a balancer.

**Cost.** None.
