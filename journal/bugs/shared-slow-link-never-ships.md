# Shards that shared a slow link never caught up

**Kind:** hang. **State:** fixed. **Found by:** a tester of [an earlier fix](slow-link-never-ships-after-an-outage.md).

**How it showed.** Sixteen shards had 150 kB each to ship, through a proxy of 1 Mbit/s. Their uploads timed out again and again while the bytes were moving.

**Cause.** Each upload was in the buffers at once, and then had time for a rate of 32 kB a second. It got a quarter of that.

**Fix.** After an upload has timed out, the next has eight times as long for its buffers to drain, up to ten minutes. A quick one ends that.

**Test.** `TestAnUploadThatTimedOutHasLongerTheNextTime`.

**Tried and dropped.** On paper: counting all of a server's uploads together. Other servers and programs share the link too.

**Cost.** If a store takes uploads and never answers, the last of them may hold shipping up for ten minutes after the store is well.
