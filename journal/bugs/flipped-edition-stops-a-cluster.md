# One flipped bit in a saved layout stopped every server

**Kind:** hang. **State:** fixed. **Found by:** a tester of [the layout's second copy](old-disks-revive-a-moved-seat.md).

**How it showed.** On one server of three, the saved edition turned from 1 to 9. It started, and within six seconds all had edition 9 in both copies. No two of them could connect again, so the next restart stopped the shard.

**Cause.** The file had no checksum, and any higher number is news. Each server then found the others ahead of the edition that its own file named.

**Fix.** The file has a checksum. A copy that fails it is passed over, and if both do, the layout is fetched again.

**Test.** `TestTheLayoutOutlastsEitherOfItsFolders`, "flipped". On real processes the server rejoined with either copy flipped, and with both.

**Cost.** None.
