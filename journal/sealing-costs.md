# What sealing costs

## The problem

With a vote, one shard took about 52 µs a payment, and sealing and archiving were 9 of them. [Appending rows to files](history-once.md) had left each replica to read them back, hash, index and compress them,
and the leader to build the segment once more before it uploaded it. The plan was to make the appended files be the segment. **That was not built.** The profile below says why.

`go -C compare run . shard -systems tollgate -kinds vote -history=false -profiles FOLDER`, at 4e4cdc17 on four cores of a crowded EPYC, in µs a payment over all three replicas, roughly:

| Step | µs | Would go if the appended files were the segment |
|---|---|---|
| Reading the rows back, and merging them | 1.2 | Part: the hash and the indexes must still read them |
| The table, without Snappy | 0.5 | Yes |
| Snappy | 0.8 | Yes, but the archive would grow by two fifths |
| Writing the file | 0.6 | Yes |
| SHA-256 of the rows | 0.5 | No |
| Finding the runs, and the three indexes | 1.6 | No |
| The tally, on the leader | 1.2 | No |
| Building again, on the leader | 1.4 | No |
| The upload's other hashes and copies | 0.5 | It would grow likewise |

**The limit** is about 2.5 µs. A payment has about 240 bytes of rows. Each replica reads them at 0.3 ns a byte, hashes them at 0.5 and writes them at 1.1, and the upload hashes and copies them several times more.

## The options

| Option | Gain, µs | |
|---|---|---|
| **Replicas attest their files** | 1.2 to 1.5 | Kept |
| **No MD5 for a folder.** Only a bucket asks for one | 0.2 | Kept |
| **A run's head leaves out what it shares with the last** | Under the noise; segments are 4.6% smaller | Kept |
| The appended files are the segment | At most 2.5, by the table | Not built. It needs blocks cut by the log, and new snapshots, backups and audits. A payment's uncompressed bytes would be kept for years in two places, to save a microsecond once |
| Followers copy the leader's file | About 1, on paper | Not built. They must still read and hash their own rows, the file crosses the network twice, and nobody could attest it |
| A table of our own, with S2 or MinLZ | None | They were no faster than Snappy, below |

On the rows of `segmenttest.PeakAt`, in blocks of 4 KB, one run each: postings took 352 ns a payment with Snappy, 382 with S2 and 392 with MinLZ. Outcomes without their keys took 201, 213 and 332.
Each made about three quarters of the postings' bytes, and 55% of the outcomes' with their keys.

## Attesting

The second build guarded against a file that had rotted, or that a fault of memory had miswritten with sound checksums. But the other replicas have built the same segment from their own rows, and the same rows give the same bytes.
So each tells the others the SHA-256 of the bytes that left its writer. The leader already takes that sum of what it uploads. If another replica has attested it, two machines have made those bytes separately, which is more than a second build on one showed.

- **It is only a short cut.** With no such word the leader builds again, as before: after a restart, a lost packet, or a mismatch. Releases or processors whose Snappy differs cost time, and nothing else.
- **The upload waits** for as long as three turns can last, which is 30 µs for each row. It does not wait once the next segment's rows are deleted, or on a disk that is nearly full.
- **Segments of version 3 are never attested,** since that release does not know the message.
- **What is no longer caught there:** a bug by which every replica writes the same unreadable bytes. The second build came after the rows had been deleted, so it could only have reported that. The scrub and `audit --full` still do.

Two planted bugs, `any-attestation-will-do` and `attestation-of-a-stranger`, are caught by a test whose leader has a miswritten file.

## What it gained

Three runs each in turn, on an idle EPYC of 32 cores, with no profile for the compiler. The command above ran with `-rounds 1 -warmup 8s -duration 15s` on six cores, beside two other clusters. No history was checked.
In the first run after the change, the host withheld about six cores.

| | 4e4cdc17 | With all three |
|---|---|---|
| Servers' µs a payment | 59.7, 52.4, 52.3 | 52.1, 50.2, 49.9 |
| Of that, uploading | 1.9, 1.8, 2.2 | 0.3, 0.3, 0.3 |
| Of that, sealing | 8.2, 7.2, 7.0 | 7.4, 6.7, 6.9 |
| Thousands a second | 63, 70, 72 | 66, 71, 72 |

So a payment takes about 4% less time, and the rate is the same, since none of this is on the leader's goroutine. **The target of 1.5 times TigerBeetle's time is still missed.**

`go test ./internal/node/history -run '^$' -bench Sealing` times each step by itself. With the shorter heads, a payment of the peak takes 202 bytes in a segment, against 212.
One run each on a crowded machine gave 2.1 µs against 2.5 for a follower, and 3.9 against 4.0 for a leader, which is within its noise.

## Wrong guesses

- That sealing decoded and encoded every outcome. It copies them. Only the leader's tally decodes.
- That a newer compressor would halve Snappy's time. Ids are random, and blocks are short.

## Tried by someone else

While the archive was away, under load, one bit was flipped in each segment file of two replicas of every shard: 48 files in six shards. Then the archive came back, and a server was killed.
`export` verified all 62 archived segments, and `audit --full` named damaged files that replicas still had. In three clusters with no damage it passed after sealing, with splits, kills, an upgrade from `71c58930` or a restore.
Not reached: a file that is miswritten, and not damaged afterwards.
