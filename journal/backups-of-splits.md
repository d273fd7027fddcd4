# Backups across a split

**Problem.** A cut is the entries below one id clock. A split takes one entry on each shard, at different times, so a cut can fall within it. And a new shard has no backup.

**Chosen.** The parent's log decides. If the cut has its split, the child and every shard that lags are given the bare entry that they would have logged next. That is safe because shards with different counts have exchanged nothing.
If it does not, the child is left out. A log's name carries the count to which its shard's own splits have led, so a plan still needs only a listing.

| Where the child's state comes from | Verdict |
|---|---|
| Its first backup after its birth | No cut is possible from the split until that is stored. A disaster then would cost every shard minutes |
| The parent's backup and log, up to the split | Nothing says that the child did nothing more. The parent's expiry would also have to wait for the child |
| **It takes a backup and ships the entries that it copies, while unborn** | Its logs are like any shard's. It can log no progress, so each new leader of the copy takes another backup |

Inherited segments are stored under the shard that began them, in the place and in the archive. So a child's first backup copies no history, and an export meets each segment once.

**Found on the way.** With `--until`, `later.jsonl` listed up to a second's payments twice, since two courses of one shard both noted them. That had nothing to do with splits.

**Left.** If the child's leader is lost in the second after its birth, its log has a hole until its next backup. A backup in a folder has inherited segments once for each shard.
