# A stream of payments

**Chosen:** `tollgate changes` applies the shipped logs, and merges the shards by the id clock. Wherever the logs do not lead on, it prints the difference between two cuts.

## The problem

Tried as a network's engineer would, the cluster could not feed a warehouse. A posting had no counterparty or memo, and one payment's legs came up to 15,415 rows apart.
A `Status` for each gave 132 a second on one connection. A hold, a void and a decline left nothing in the feed, and `export` is an hour behind.

## The options

None but the first of each group was built, so the others have reasons and no numbers.

| Where from | |
|---|---|
| **The shipped logs** | The servers do nothing new, and no format changes. It is a second or two behind, and the reader does a replica's work |
| A call to the servers | Outcomes are stored by id, and not in order of decision. It would need a new index that every payment pays for |

| The cursor | |
|---|---|
| **One position in a merged order** | No entry has a lower id clock than one that it depends on, so the lines below any time are a cut. A cursor has 58 bytes whatever the shards, and a split does not touch it. But the slowest shard holds all back |
| A place for each shard, in each line | With 64 shards the cursor is longer than the payment |
| A cursor for each shard, which the reader keeps | Every reader must learn about splits, and balances agree at no moment |

| After a restore | |
|---|---|
| **Print the difference of two cuts** | The stream is only ever added to, and a sum is always right. The same rule serves a first start, a hole and a damaged log |
| Say "delete what follows this cursor" | The place does not record where each shard was cut. Nor would it be enough: see below |

A bank's feed has its terms from the door, which asks each payment's coordinator. Copying terms into postings would have made every payment dearer.

## Wrong guesses

- **That a restore only takes away.** It may keep what was never shipped, from a disk. And its activation decides the open payments before the new cluster's first backup, so no log that can be applied has those. That ruled out a mere marker.
- **That a payment's period can be read from its record, or from its anchor's posting.** The record lacks it, a date cannot divide the entry that closes a period, and an anchor need be no leg. It comes from the debit's posting or, if that is still on its way, from the markers on the link.
- **That a restore's plan finds every cut.** It dates a split at the start of the log that has it, so it wants a child's backup that may not exist yet. The seeded test had good cursors refused. The stream now loads a child only once some shard has heard of it.
- **That the names of backups give their order.** Two of one millisecond sort by their checksums. The seeded test failed one run in several, with a stream that ended at a hole.
- **That a first start should use the oldest backup,** for the most detail. That one is the next to expire, perhaps while history is still being printed.
- **That asking again gets a feed past a refusal.** When every fifth `Status` was refused, a page of fifty met the refusal at its first posting for ever. The door now asks once more for each shard's first.

## Tried by someone else

Real servers took 200 to 500 payments a second, and sealed every few seconds. One reader ran throughout, one was killed every few seconds, and one began afresh at the end.
Their payments were compared with each other's, and their sums with the cluster's 8,000 to 35,000 balances. Where `tollgate pay` ran too, each answer was looked up.

| What happened | Result |
|---|---|
| An upgrade from `71c58930` with encrypted backups, splits from 2 to 5 shards, a kill, a pause, 12 s without the place, expiring logs | All agreed, on 25,877 payments |
| Logs deleted across a split, a damaged log, a moved replica, and a restore from disks that had more than the place | All agreed, with two `gap`s and a `restore`. So did a reader that was away throughout |
| Two restores with `--until`, the second to before the first, which undid splits, closes of periods and openings | All agreed, with 23,605 `undone` lines |
| `--after` 23 cursors, at each edge of those gaps and at random | Each gave the same lines again |
| `--since` 19 times | 13 missed nothing. Six were refused: one before the logs, and five behind the damaged log |
| `Feed` with terms, followed through splits from 2 to 7 shards, a pause and a kill of every server, and read again from history | 22,431 postings each time, with none missing, repeated or another member's, and the legs that the stream has |

- **`--append --since now` could leave a gap.** Killed before its first line, it began at a later "now", and said nothing. It now prints its cursor before it loads anything.
- A reader that never lives for ten seconds prints no progress, so on an idle cluster its cursor expired. It was refused, as it should be. `keep_for` was 45 s.
- A reader that starts while the place is away exits, even with `--follow`. One that is running waits.

Not reached: a bucket, a change of keys, holds and refunds on real servers, and wrong clocks.

## Measured

The limit is the processor, since a line is a few hundred bytes. Shards are applied side by side. `tools/changes-bench` makes these figures.

On an idle machine of 32 cores, which also held the load and six servers with eight shards:

```
tools/changes-bench ./tollgate 100000 --shards 8 --machines 6 --accounts 1000000 --terminals 4000 --warmup 3s --duration 22s
```

| | Three runs at `f5add062` | Three at `d5dfb1fa`, with [details and codes](interbank.md) |
|---|---|---|
| Committed a second | 99,146 to 99,682 | 98,953 to 99,349 |
| The follower was behind, at each line of progress | 1.1 to 1.9 s | 0.7 to 1.8 s |
| Its processor time, for 2.49 million payments and a million accounts | 58, 59 and 75 s | 59, 60 and 60 s |
| Its memory at most | 2.9 to 3.0 GB | 2.9 GB |
| Catching up afterwards on four cores, payments a second | 224,000 to 225,000 | 214,000 to 226,000 |

So it takes about two and a half cores to follow 100,000 a second. The runs were short, and sealed nothing. A restatement's speed has not been measured.
