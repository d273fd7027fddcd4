# A power cut after a drop could stop a shard for good

**Kind:** hang. **State:** fixed. **Found by:** the simulator's fresh seeds.

**How it showed.** Two fresh seeds with an archive. After a blackout the leader's rows listed a segment that it had dropped as not yet archived. Both followers needed its snapshot, and waited for that file.
Without them the entry that says where the copies are was never applied again.

**Cause.** A replica dropped a file once its saved rows said that the segment was archived. Saved rows are not durable until they are flushed.

**Fix.** It waits for that flush. It starts one if it keeps little or is short of room, and otherwise [waits for the usual one](../bad-seconds.md).

**Test.** `TestAPowerCutDoesNotBringBackRowsThatNeedADroppedFile`.

**Tried and dropped.** Trying to start the flush once a second. A replica that saved its rows at the same moments never flushed, and kept its files.

**Cost.** In those cases, one more flush for each segment that is archived, at most one a second. A drop comes a second or two later.
