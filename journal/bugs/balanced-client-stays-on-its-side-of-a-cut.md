# Behind a balancer, a client stayed for a whole cut at a door that missed its shard

**Kind:** hang. **State:** fixed. **Found by:** a tester of the network.

**How it showed.** Payments that crossed a cut were refused for 60 s, and no till dialled again. With `OnlyThese`, two in twelve fared the same.

**Cause.** A door left out of `Reach.instead` any address that it shared, so the list was empty. And a client that did dial blindly made only four or five attempts in a minute, each of which had an even chance.

**Fix.** The door names the shared address. A client that can find the named servers only by chance makes ten attempts in its first seconds, and stops once its two streams reach every shard.

**Test.** `TestATillIsServedInACutWhileAnyDoorReachesItsShard`, and `TestATillIsServedWhateverPathsAreCut`, which cuts random paths with and without a balancer. clientcore/testdata/reach.txt holds both clients to it.

**Cost.** While all of a shard's servers are dead, clients behind a balancer shake hands in vain. So doors tell a quarter as many of them each second.
