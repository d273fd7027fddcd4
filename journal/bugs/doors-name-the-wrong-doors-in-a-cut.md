# In a cut, a server that was only a door named no door that could serve the missing shard

**Kind:** hang. **State:** fixed. **Found by:** a tester of the network.

**How it showed.** With doors on both sides of a cut, tills were refused for all of it, and stayed where they were.

**Cause.** `Reach.instead` had the addresses that a welcome lists for the shard's own servers. Those are arbitrary doors', and were dropped if this door heard them.

**Fix.** `Lookout.mayReach` goes through the doors that terminals use. It names each whose report shows a way to the shard's servers. Of those that it does not hear, it names the shard's own if they are doors, and otherwise all.

**Test.** `TestATillIsServedInACutWhileAnyDoorReachesItsShard`, and `TestATillIsServedWhateverPathsAreCut`, which cuts random paths with and without a balancer.

**Tried and dropped.** Always naming every silent door. In the simulation, tills then tried doors that were cut off too, and waited up to 11 s.

**Cost.** While a shard's servers are dead, terminals also try any door that is dead.
