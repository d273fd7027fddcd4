# Writing the log beside Raft

**Problem.** A replica read no message while it synced. So one slow disk at a leader slowed every payment of its shard, heartbeats stopped during a sync, and [elections](elections.md) had grown twenty fields to make up for that.

**Chosen.** A change to the log takes effect in memory at once. One write is under way at a time, and what changes meanwhile shares the next. Whatever rests on a change waits for its write, and nothing else does.

## What must be durable first

| Before | This is synced | Planted bug |
|---|---|---|
| An acknowledgement leaves | Its entries and its term, and the sync marker says so | `ack-before-the-sync` |
| A vote leaves | The vote, and the log by which it was judged | `vote-before-the-sync` |
| A candidate wins | Its own vote. It asks for the others meanwhile | `leads-before-its-own-vote`, `vote-of-another-campaign` |
| A leader counts itself for an entry | Its own copy. Until then it needs one more follower | `leader-counts-its-memory` |
| A witness is sent a mark | The entry, on a majority, which need not include the leader | `mark-before-a-majority` |
| The sync marker or a message names a serial | That record | `serial-before-the-sync` |
| A rejoiner is answered, or an incarnation begins, ends or is accepted | Everything. Raft waits | `rejoiner-answered-from-memory` |
| A snapshot replaces the rows | Everything, and afterwards the empty log, before the acknowledgement. Raft waits | `snapshot-before-the-sync` |
| Entries that replace others count as synced | The record that has them, and not one that had their indexes | `replaced-entries-count-as-synced` |
| A checkpoint's rows reach Pebble | The log, through the last entry applied | `rows-ahead-of-the-log` |
| A log file is removed | The rows, and then the record with the new start | `file-removed-before-the-sync` |
| A replica has reached its recovery point, or a follower says that it is ready | The log, through that position | `sound-before-the-sync` |

Heartbeats, their answers, appends, trial votes and refusals promise nothing about a disk, and leave at once.
