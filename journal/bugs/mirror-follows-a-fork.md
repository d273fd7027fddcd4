# A mirror followed a fork in silence

**Kind:** lost data. **State:** fixed, with [mirror-still-follows-a-fork](mirror-still-follows-a-fork.md). **Found by:** a reading of the code.

**How it showed.** Given a place with two histories of a shard, a mirror went on with the later, and reported nothing. Its next rounds would remove the earlier, whose payments a takeover could then not list.

**Cause.** Each round is a salvage, and its report was not read.

**Fix.** A mirror that has both sides exits, and says to keep it and to mirror to an empty place.

**Test.** `TestAMirrorStopsAtAForkWithBothSides`, on logs that the real shard and keeper write.

**Cost.** After a fork there is no current mirror until an operator starts one.
