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
| The sync marker or a message names a serial | That record | `marker-before-the-sync`, `serial-before-the-sync` |
| A rejoiner is answered, or an incarnation begins, ends or is accepted | Everything. Raft waits | `rejoiner-answered-from-memory` |
| A snapshot replaces the rows | Everything, and afterwards the empty log, before the acknowledgement. Raft waits | `snapshot-before-the-sync` |
| Entries that replace others count as synced | The record that has them, and not one that had their indexes | `replaced-entries-count-as-synced` |
| A checkpoint's rows reach Pebble | The log, through the last entry applied | `rows-ahead-of-the-log` |
| A log file is removed | The rows, and then the record with the new start | `file-removed-before-the-sync` |
| A replica has reached its recovery point, or a follower says that it is ready | The log, through that position | `sound-before-the-sync` |

Heartbeats, their answers, appends, trial votes and refusals promise nothing about a disk, and leave at once.

Views of the rows wait for their checkpoint, and so for the log. That covers cuts, backups, snapshots that are sent, and sealing. A shipped log may have entries that its leader's disk lacks, but only settled ones.
Rejoining and salvage count disks and floors, and never assume that the leader's is among them. [Two models](../spec/README.md#writes-beside-raft-writespml) check the rest.

The writer's queue is bounded at 32 MiB of entries, beyond which a leader proposes nothing and a follower drops appends. A later promise replaces an earlier one that waits for the same write.

## What the library does not do

- **It applies nothing that is not stored locally,** so with `AsyncStorageWrites` as documented, a leader's slow disk would still slow every payment. The log's memory is therefore its storage, and it is told at once that entries are stored.
  We use the option to learn which messages are promises, the leader's own acknowledgement among them.
- **It sends a request for votes before the term is synced.** A candidate can then crash, lose entries, campaign in the same term, and win by a vote for its longer log. The model shows that.
  So a request names its campaign, and the vote brings that back.

## Reads

A read that has waited 200 ms for its entry is confirmed by heartbeats. It used to wait until the log's end was applied, in case the leader had been resumed from a snapshot, and a slow leader kept its log drained for that.
Now each follower and witness says how far it has synced, and counts once that much is applied. One of them is in any quorum that settled an entry.
With no witnesses that may be only the resumed leader itself, so such a read can be stale. Such a shard could already lose payments by that fault.
Its reads could already lack entries that were made after the snapshot. Now they can also lack those that were in flight when it was taken.
Requiring both followers there left 8 of 100 reads unanswered with syncs of 1.3 s.

## Who writes

A goroutine that only writes costs two wake-ups for each write. So the replica's goroutine makes the write itself, and a second one stands in for it meanwhile, if there is work.
These ran on an idle 32-core machine: `gateways.yaml` at 40,000 a second for 4 s, with 16 shards on 6 machines, a pace of 5 ms and a vote timeout of 3 s.

| Three runs each | Servers' µs for a commit | p50, ms | p99, ms |
|---|---|---|---|
| The replica waits for its sync | 270; 261; 263 | 40; 37; 38 | 65; 64; 64 |
| A writer of its own, as in `b67e0a2` | 290; 291; 281 | 49; 48; 48 | 77; 76; 76 |
| **A stand-in** | 263; 269; 257 | 35; 35; 34 | 60; 57; 55 |

The stand-in adds nothing that we could measure. On a machine with several replicas, the last to finish its turn [writes for them all](one-log.md).

## What a fault costs

Each drill ran three times at `1f13d95` on that machine, with `--full --machines 6 --doors 12`. The witnesses' grace was still 2 ms. No clean payment failed. The same drills were not run on the old code.

| Drill | Load | Before the fault, ms | With it |
|---|---|---|---|
| `slow-disk`: a follower's syncs take 200 ms | 20,000 a second | p99 51; 46; 47 | 1.30; 1.37; 1.42 times that |
| `slow-disk`: a leader's do | The same | The same | 1.53; 1.37; 1.40 times that |
| `lost-machine`, which led 8 shards | 40,000 a second | p99.9 95; 63; 65 | p99.9 212; 186; 200 ms, after an outage of 125; 129; 127 ms |

**What is left.** Raft still waits for the disk where the first table says so. With syncs of 600 ms, each replica also paused for one sync about every 11 s.
That was not traced. It is probably an audit's cut, whose view of the rows waits for the log.
