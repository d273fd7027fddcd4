# Plain calls did not count as requests

**Kind:** security. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** A terminal that might make 500 requests a second had 33,120 `NewId` calls a second answered.

**Cause.** Only batches were charged as requests. A plain call paid for its bytes, which HPACK makes few.

**Fix.** Every gRPC call is charged when its headers are read, and every JSON request when it is answered, and the debt is paid before the next is read.
One that asks no leader costs its member 4 credit. If it is refused it also costs 8 requests, and `tollgate top` counts it.

**Test.** `TestWhatAsksNoLeaderIsChargedAsRequests`, `TestPlainCallsKeepToRequestsPerSecond`, and the drill's `idle-calls`.

**Cost.** By the credit, a door makes at most 15,000 ids a second for plain callers, shared out by member. A plain call pays for its read as well, as a batch of one does.
