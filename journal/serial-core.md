# A smaller serial core

## The problem

One goroutine receives a leader's calls, applies its entries and answers them. Profiles of ceb0ca6 gave it 26 µs for each commit of the reference mix, which
capped a shard near 40,000 a second, and gave each follower's about 12. A commit made about 100 allocations and 18 KB of garbage over the three servers.
[Small edits](hot-leader.md) had left a flat profile, and three more of them showed no gain at all, on a machine whose noise was larger than they were.

## The roofline

| On a 32-core EPYC virtual machine | Takes |
|---|---|
| Updating one of 1.25 million accounts: alone; read ahead in runs of 16; of 64 | 237; 24; 15 ns |
| Looking an id up among 9 million: alone; in runs of 64 | 211; 59 ns |
| A read of Pebble: of an absent row; of a present one | 2.2; 20 µs |
| A skeleton of a payment, with flat tables, no checks and no rows | 0.45 µs |
| Waking a sleeping thread | 46 µs |

So one cache miss that nothing overlaps costs half a skeleton. The formats add work that no layout removes: a SHA-256 of the terms, and the encoding
of a record, 2.6 postings and as many accounts. That was about 1.5 µs on each replica in our profiles. With the answers, we put the leader's floor at 3 to 5 µs.

## How it is measured

`go test ./internal/lab/costs -bench Commit -benchtime 400000x` runs three whole replicas on one goroutine, from the door's router to the answer, with 1.25 million accounts.
Its counts repeat, and `TestACommitStaysWithinItsCounts` keeps them in CI. It has no sockets, and its replicas share one core's caches.

## The design

- **Steps, not messages.** A shard ran two-phase commit with itself: three allocated messages a payment, each looked up by id. A `commit.step` points to the payment, which points to its parts, and a part remembers its accounts' places.
  Steps keep the messages' order and call the same functions, so there is no second way to commit. Version 1's logs replay to the same answers, rows and checksums.
- **A payment is one piece of 576 bytes, which is used again.** So are parts, asks, answers, and the calls of a follower's entry. Memory is wiped as it is given back, so a pointer that is wrongly kept shows in tests. What outlasts an entry keeps a `commit.Ref`.
- **Runs of 32 are read ahead**, in passes: calls, payments, parts, and every leg's account. Before, only the payer's account was.
- **The leader keeps one record for each payment**, found by a tag in the payment, in place of three maps. It reads the clock once a message, and asks about other shards once an entry.
- **Declarations of locks stay out of Pebble.** A count by hash says that most locks have none.

## What it gained

µs for a commit: the median of three runs, in turn, with the range. Before is 099b1170. After is the core as of 02d0d14b, which still had the two changes that are dropped below, with history appended to files.

| Traffic | Leader, before | After | Both followers, before | After | Allocations |
|---|---|---|---|---|---|
| The reference mix | 18.9 (17.8 to 22.4) | 11.6 (11.0 to 14.6) | 23.6 (22.1 to 28.4) | 13.7 (13.0 to 16.9) | 67 to 19 |
| Simple transfers | 8.5 (8.0 to 10.0) | 5.1 (5.0 to 6.7) | 12.7 (11.8 to 15.1) | 6.8 (6.8 to 8.9) | 48 to 7 |
| One vote | 17.0 (15.9 to 20.4) | 10.1 (8.6 to 11.4) | 21.7 (20.1 to 25.4) | 12.4 (10.8 to 14.0) | 64 to 17 |
| The mix on four shards, all leaders together | 26.5 (25.0 to 32.4) | 17.1 (16.5 to 21.9) | 27.5 (26.0 to 33.4) | 16.9 (16.0 to 21.4) | 88 to 26 |

Each change was then taken out by itself, and run at the same moment as the whole. Figures are the three replicas' added time, in each run.

| Without | Adds | Kept |
|---|---|---|
| Any reading ahead | 18%, 16%, 13% | Yes |
| Using memory again | 8%, 3%, 2%, and 15 allocations and 3.7 KB, whose collection is not in those times | Yes |
| Declarations in memory | 9%, 2%, -1%. The benchmark has no pools, and its Pebble is small | Yes: the study of ceb0ca6 found 3 to 4 µs |
| `intmap`, with Go's maps in its place | 6%, 2%, 0% | Yes, barely |
| Varints coded eight bytes at a time (f96952c0) | 6%, 1%, 1% | Not then. [A later try](batches.md) was |
| Timers that are stopped by emptying a cell, and swept later (f96952c0) | 1%, 0%, -2% | No |

The steps and the leader's record cannot be taken out by themselves. They, and the appending of history, have the rest of the gain.

## What we got wrong, and what is left

- **The leader is still twice its floor or more.** Of its 11.6 µs, about 5 are in `Apply`, 3 in answering, 2 in receiving and 1 in proposing. No function has 5% of that.
- **Profiles blamed the varints and the timers' heap**, and faster ones gained nothing. Probably those were only the first to touch memory that something must fetch.
- **We moved no work to other cores.** An answer takes about 0.3 µs to encode, mostly in reading a payment that the leader has in its cache and another core has not. At the peak an entry has five commits, so one wake-up would cost more than all their answers. This was not tried.
- **Calls are not kept as bytes.** Encoding an entry is 0.3 µs a commit, and the leader needs the decoded calls anyway.
- **A leader still decodes each link message twice**, to see that no credit is to a lost account. Neither decoding allocates now.
- A read of a payment that has just settled misses the cache of records above about 16,000 a second, and costs the leader 0.4 to 0.8 µs a commit.
- A payment has 8 bytes to spare in its size class. One more list costs 64 bytes of the 1,000 that `drill pile-up` allows.
