# Credits in blocks

## The problem

Half of the reference payments credit one fee account. On 48 machines its shard's goroutine was full at 200,000 payments a second, with pauses of 100 to 307 ms, and every other leader waited for it.
Any very popular merchant would do the same.

Each credit was a message, a posting of about 65 bytes, a 64th of a page of accounts, and a decoding and an encoding at each sealing. None of that is needed for a run of credits to one account.
All that differs between them is an id, an amount and sometimes a reference: about 31 bytes.

**The roofline** is moving those bytes. Each replica writes them three times, to the log, the rows and the segment, and hashes them twice. At about 1 ns a byte for each write, that is 0.1 µs on each replica, or 0.3 µs a credit.
The replica's own goroutine need only add the amounts.

## The choice

- **A block is a link message** with the unprepared credits that one entry commits for one shard, grouped by account. It is sent before any other message of its link, so it is only one way in which the
  single decisions could have been delivered. No model changed. Periods, closings and cuts needed no new rule, and a split narrows a block as it does a decision.
- **There is no threshold.** A single credit is a block too, so every seed of the simulator runs this code.
- **Every credit is still a posting, with a number of its own.** Only the bytes of a page have changed: a head for each run, and an item for each posting. A block's list is those same items, so the receiver copies them.
  Statements, feeds, exports, audits, backups and salvage read pages through one function, and know nothing of runs.
- **Sealing copies pages.** It hashes them as they are stored, indexes each run once by account, and takes the tally of the books from a run's two ends. Only the leader decodes the ids, for the tally of the legs.
- **The recent postings stay packed in memory.** They were 136 bytes each, with a pointer for the collector to follow.
- **A copied credit counts for an eighth** towards rewriting a page of accounts. The price is that a start replays up to nine times as many postings, if a shard takes little else.
- **Links measure their windows in bytes too,** and an entry that is full of messages does not wait for the beat. It has as much room for the shard's own calls as any other.

## What it gained

`go test ./internal/lab/credits -run '^$' -bench . -credits RATE -benchtime COUNTx`, three runs each in turn, on an idle EPYC of 32 cores. 69fbabcc is the code before this and the chunks below, with the same benchmark. 695a5f7f has both.

Fifteen shards send made-up credits, in blocks of 32, to one account among 1.25 million. Its shard also makes 10,000 payments a second of its own. Logs, syncs and sealing are real, and sockets are not.
The processor time is the whole process's, so it includes those payments, the senders and the making of the credits.

| Offered a second | Code | Taken, thousands | Longest pause, ms | Own payments' p99, ms | µs a credit | Sealed by the end |
|---|---|---|---|---|---|---|
| 500,000 for 10 s | Before | 448, 500, 500 | 499, 35, 46 | 827, 74, 87 | 14.4, 8.2, 8.0 | None |
| | After | 500, 500, 500 | 26, 22, 23 | 15, 13, 9 | 4.9, 4.8, 3.9 | None |
| 1.5 million for 5 s | Before | 833, 891, 839 | 111, 54, 418 | 188, 148, 165 | 8.7, 8.0, 7.9 | None |
| 1.5 million for 26 s | After | 1,500, 1,499, 1,500 | 27, 28, 14 | 23, 30, 28 | 2.7, 2.8, 2.7 | Three quarters |
| 4 million for 5 s | After | 3,993, 3,994, 3,878 | 27, 34, 26 | 131, 136, 143 | 1.4, 1.3, 1.5 | None |

No payment failed, and the first run before had an election. The runs at 4 million were too short to seal, and their waits show a queue, so that rate is not claimed. The roofline is still several times away.

**Not measured:** real senders on separate machines, an archive, and each change by itself on the idle machine. Real blocks are shorter while entries are small, and a reference still costs an entry in two indexes.

**The leader's goroutine,** by `BenchmarkRemoteCredit` on a crowded machine, three runs each in turn: a decision took 555, 530 and 496 ns. A credit takes 359, 472 and 383 in a block of its own, 92, 128 and 120 in blocks of 8, and 55, 115 and 63 in blocks of 128.

## What it costs

These are from the package segment's benchmarks, on the same crowded machine.

- Reading one posting now decodes its whole page: 34, 29 and 30 µs, against 19, 24 and 24.
- A segment of version 3 or earlier is packed and unpacked on its way to being written or verified: 1,419, 1,761 and 1,443 ns a row, against 563, 904 and 1,615.
- The longer start has not been timed.

## The pauses

The longest were of `rows.history.put`, which doubled one buffer into pages that the system had yet to map, and threw it away after each burst. A checkpoint's copies grew likewise.
Both now take chunks of 64 KB from a `sync.Pool`, and move nothing. No pause over 34 ms is left in the runs above, so there was nothing more to trace there.

By the code, two ways to pause remain, and both are meant. A replica with 8 MB of entries to apply takes no break, and one with eight checkpoints' worth of unsaved rows waits for its disk.

## Options that lost

| Option | Why |
|---|---|
| Decode each credit of a block, and post it like any other | Built first. It took 330 to 350 ns a credit on the leader's goroutine, where copying takes 58. Those two runs were on a crowded machine, whose speed varies by half |
| One posting for a block, which readers expand | Cursors, indexes, tallies and exports would all need a second kind of posting. The first prototype did this, and answered no statement |
| Let credits overtake prepares, for longer blocks | A block's number is owed before it is sent, and the link's checksum runs in order. Runs end at each page of 32 anyway |
| Skip pages of accounts that have not changed | By arithmetic, a busy shard's own payments touch nearly every page in each round |
| Count no copied credit at all | A start would replay 32 times as many postings as there are accounts, or more |
| Make the appended files the segment | Not built. Sealing no longer decodes and encodes postings, but still writes them again. In one profile of `gateways.yaml` after this change, sealing and uploading were 8% of the servers' time, and most of sealing was outcomes. That bounds the gain, for new formats of snapshots, audits and backups |
| Parts of an account on each shard | A read would need every shard, and a running balance needs one order |

## Wrong guesses

- That the payments of one block could settle in any order. Settling sends messages, so a replica that has restarted must find the same order. Each payment keeps its place in its block.
- That remembering where the last two rounds of the accounts' pages began would be close enough. It kept 16 times as many postings out of the segments, and a run of 20 s sealed an eighth of its credits. Eight samples in a round make that nine.
- That the ids had to be decoded to find where a page ends. An item now begins with its length, which costs one byte.

## Tried by someone else

At 11bac550, on real processes. **Nothing was lost or answered wrongly.** One promise was out of date: docs/history.md said that an export lacks about as many postings as a shard has accounts.
A quiet shard of about 10,900 accounts, which had taken little but credits, kept 70,998 out. The page now says so.

The drills `grow`, `backup-restore` and `upgrade` from release 3 passed once each, with `--untimed`. The outside check, with `-shards 2 -growing -salvage -seed 4207 -duration 70s`, held 127 promises and broke none.

A further load, which is not kept, paid a few accounts in batches, with a window of 1 to 20 s. It had references of up to 64 bytes, refunds, closings and settlements, and followed a feed throughout.
Its record was compared with both feeds, balances, whole and dated statements, look-ups, positions and the export. `audit --full` passed after each run.

| Run | Payments posted | Postings that went on from the one before |
|---|---|---|
| Twice: a rolling upgrade from release 3 with a kill during the finish, a split with a kill, every server killed three times, and a wiped disk | 172,475 and 86,527 | 149,589 and 77,572 |
| The same, with servers built with the race detector, which reported nothing | 37,735 | 30,898 |
| From 2 shards to 8, while one half of the servers or the other was frozen 25 times | 40,908 | 42,997 |
| One payer and almost only one payee, with every server killed six times, and a split | 191,000 | 379,354, debits included |

- After the second run, a backup made under load and a salvage of two killed servers' disks were each restored, and passed those checks but for the export. The first run did not get so far, since the load hung on the dead cluster by a mistake of its own.
- A salvage with one shard's disks some seconds old lost 6,706 confirmed payments with a leg on the hot account. `later.jsonl` listed each once, and none that was kept.
- 3,374 credits were spent in full, by a client that had dialled another door, as soon as "committed" was heard. None lacked funds. 69 accounts were closed while they were being paid.
- The short tests of packed, ledger, past, history, segment and leader pass with the race detector.

**Not reached:** the time of a start with millions of accounts, and loads high enough to fill a link's window. Nothing counted the blocks that were in flight at a split, or showed which segment had pages of both versions.
