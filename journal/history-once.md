# Writing history once

## The problem

A posting went through the dirty set, Pebble's memtable, a flush, compactions and sealing. Short benchmarks never sealed, and saw half of that. With `--window 10s` it was a third of all that
servers did, and on a busy machine sealing overlapped 84% of the slowest payments. Pebble also kept one tiny file for every few segments: 3,534 after 18,099.

Postings and outcomes need none of what Pebble is good at. They come nearly in order, seldom change, and leave from the oldest end.

## The options

Only the last was built, with and without a sync in each save. The others lost on paper.

| Option | |
|---|---|
| Append straight to the segment | It would save the second writing too. But the log fixes a segment's bounds a window later, and its hash is of outcomes in order of id, which is not the order in which they settle. It needs new formats for segments, snapshots, audits and backups |
| Have Pebble ingest sorted tables, or separate its values | Each checkpoint's outcomes overlap the last one's, so Pebble would still compact them. Separated values still pass through the memtable |
| One file in strict order, behind a buffer of a few seconds | The buffer must be durable at every flush, and voters who take longer defeat it |
| Files with their index in memory | About 2 bytes an outcome, but without a bound: the window is a time. A start must load it, and a view must freeze it |
| **Files with their index in Pebble** | Pebble's batch commits the index with the position, its snapshots are the views, its cache bounds the memory, and a start reads nothing |

## The choice

Each checkpoint's rows are sorted, and cut where their first 8 bytes change: every 256 ms of ids, or 256 pages. Each such *extent* is appended to a file, and gets one row in Pebble, with a Bloom filter
and each block's last key and checksum. Whatever does not fit is a plain row in Pebble as before, and reads merge the two. That one rule covers stragglers, quiet shards, a terminal
that gives all its ids one time, and the first release's folders, which need no migration. Nothing above the store changed, so neither did any replica's checksum.

- **Durability.** The files are synced before Pebble creates any table, so no flush can name bytes that a power cut would take. A process appends only to files that it began, so a failed sync is never believed.
- **Space.** A file goes once no open view shows any of it, and Pebble has flushed the deletion. Pebble is told to compact only if that would give back an eighth, and to flush only for [a third](bad-seconds.md).
- **Tiny files** came from giving each table its own, so that history would move down without being rewritten. That rule is gone.
- **Sealing in turns.** The time until the next segment is cut into a turn for each replica and one to spare, and each spreads its rows evenly over its turn. So the work is level even when all shards begin together.
  A limit of one sealer for each machine was the other idea. It needs a way round it when it falls behind, and then all run at once.

## What each change gained

`tollgate bench workloads/gateways.yaml --shards 4 --rate 80000 --accounts 5000000 --window 10s --warmup 16s --duration 20s --profiles prof`, three runs each in turn, on a quiet machine of 32 cores.
Both builds had `commitsToReread` set to 100,000, since reading every old payment again takes minutes. No run had a violation.

| | d37412c6 | 67a36917 |
|---|---|---|
| Servers' µs a commit | 242, 239, 234 | 166, 169, 169 |
| p50, ms | 61, 43, 47 | 33, 35, 35 |
| p99 in the worst 10 s, ms | 188, 130, 130 | 66, 74, 67 |
| The largest server, MiB | 657, 634, 635 | 675, 712, 678 |

Their profiles say where it came from. These are medians, in µs a commit over all three replicas.

| | Before | After | Because of |
|---|---|---|---|
| Pebble's compactions | 44.6 | 3.3 | The files. What is left is the accounts' pages, open work and the index |
| Pebble's flushes | 9.9 | 1.9 | The same |
| Sorting and writing a checkpoint | 5.4 | 3.9 | The same, and open work that no longer brings checkpoints forward |
| Gathering it | 1.5 | 0.9 | Fewer checkpoints |
| Encoding rows, and reading others | 5.4 | 4.8 | |
| Sealing and uploading | 18.7 | 17.4 | A radix sort for the index by account; no second decompression |
| All | 85 | 32 | |

The waits are those of both changes together. Sealing in turns has not been timed by itself: c204bdf5 has only the files, and e283928a adds the turns.

The aim was about 10, and is missed. Over half of what is left is sealing, which has no single cost: decoding, encoding, SHA-256 and Snappy, on each replica and again in the leader's check before it uploads.
Since those runs a follower takes no tally, which was a fifth of its sealing. The next step would be for followers to hash their rows as they are stored, and copy the leader's file.

## What it costs

- **Disk.** The rows are not compressed: about 330 bytes a payment, or 3 GB for an hour of one shard at the peak, where Pebble took 1.5. The scratch folder of a restore, which keeps all that it replays, grows likewise.
- **A new id that is over 14 s old** is not in the cache of recent ones, and now costs a seek in the index besides Pebble's look-up, which a little more than doubles it. Younger ids never reach the store.
  With 9 million outcomes, on a crowded machine, `BenchmarkWindow` took 19 µs for an absent id, 79 µs for a present one, and 26 ms to open the folder, after which Go's heap had under 1 MB.

## Power cuts

On 295db3ff and ext4, with a minute for each random test, `TestPowerCuts`, `TestFullDisks` and `TestFailingDisks` made 175 cuts of a machine. Nothing was lost, and no folder was set aside.
The tests of backups, interrupted formats and an unsynced manifest passed too.

## Wrong guesses

- That outcomes are written once. A vote that contradicts another is added to a settled payment's row, so the newest of several must win.
- That a sync in each save was the simple way. It made a replica wait for the disk whenever it needed a view. A flush already waits, and on its own goroutine.
- That this sync was why a test of slow disks then failed. It went on failing. A flush used to write a dozen tables, and so never reached Pebble's manifest within that test, and the simulator stopped the whole
  process for the manifest, because closing a snapshot waits for it. A real replica did wait there, whenever it closed a view. Now another goroutine closes snapshots, and the simulator stops nothing.
- That a follower could put off its file at no cost. Reads went to the file as soon as the log had sealed it, so for two turns only the leader could answer them. They now go to the rows until those are deleted.
