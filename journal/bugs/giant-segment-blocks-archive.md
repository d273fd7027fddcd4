# The segment after a restore could be too large ever to be archived

**Kind:** hang. **State:** fixed. **Found by:** testers, in the first search for bugs.

**How it showed.** All the payments between a restore and `close-gap` went into one segment. The store refused it, and so nothing was archived again.

**Cause.** A segment always ended at the floor, however far that had jumped.

**Fix.** The catalogue notes a stop after every `segment_rows` payments, or 4,096 if that is more, whether or not the floor moves. If the floor has passed a stop by as many again, the segment ends there. That covers a long window too.

Lost payments that are made again have old times, so no stop divides them. The catalogue keeps sixteen of their times for each such number of them, and ends segments at those.

**Test.** `TestTheSegmentAfterAGapCanBeArchived`, among the heavy tests, and `TestLostPaymentsThatAreMadeAgainAreSharedAmongSegments`.

**Cost.** Two new lists in the catalogue.
