# The removal of a lost site's servers never ended

**Kind:** hang (P147, P442). **State:** fixed. **Found by:** a tester of growth.

**How it showed.** It moved a dead server's witness first, and waited for that for ever. The same shard's replica stayed on the other dead server.

**Cause.** A dead witness's successor begins only when every replica has heard of it. The plan was ordered by server, and made once.

**Fix.** The route is found again before each round, from what the servers say. A replica that is down moves before a witness that is, and no witness is waited for while its shard has such a replica.

**Test.** `TestALostSiteIsReplacedAndNoMoveStopsAShardMeanwhile`, `TestEveryRouteIsSafeAtEachStepAndEndsFromAnyOfThem`.

**Cost.** None.
