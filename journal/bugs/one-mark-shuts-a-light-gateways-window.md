# One mark shut a light gateway's window, and its payments failed unsent

**Kind:** other promise (P105). **State:** fixed for gateways. **Found by:** `TestAFloodOfHealthWatchesFailsNoHonestPayment`, on cores that were withheld in bursts.

**How it showed.** Now and then a few honest payments failed. With 55% withheld, 31 did in one run and 13 in another, on a calm disk. The histories had almost none of them: their gateways had held them for their whole 5 s.
In the second run most calls took 0.2 to 0.5 s, and one gateway had only one to three payments under way for seconds on end. A traced client showed windows of 1 to 4, at doors that were not behind.

**Cause.** A leader marks a call that has waited 100 ms, unless its member has under half the average queued. After a stall under a light load that spares few. A mark takes all the room that is not in use, so one took a window from 1,024 to 1.
It then grew by a quarter of a call for each answer, and each further mark took half a call. A payment keeps its place while its voters think, and such a window carried less than a gateway's few payments a second. Holding those back spared the leader nothing.

We first took the failures for the price of saturated cores, and meant only to give the test more of them. The second run had six. The test keeps its four.

**Fix.** Marks leave a 2,048th of a window's limit, as a door that is far behind does. That is 16 calls for a gateway. A leader's refusals still take it down to 1.

**Test.** `TestMarksLeaveALightGatewayRoomForItsNextCalls`, and `TestRefusalsShutAGatewaysWindowAndMarksDoNotOpenIt`.

**Cost.** In an overload each gateway may keep 16 calls under way until a leader refuses some. With thousands of gateways, calls may so wait longer than they did. The tests of `lab/overload` pass unchanged, and no storm was measured at full size.

**Still so.** A terminal's limit is 512, so marks can still leave it one call. And the flood's test failed once with the fix, while the disk's syncs took about 200 ms and 55% of the cores' time was withheld.
