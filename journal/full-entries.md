# Full entries: send first, then apply

## The problem

TigerBeetle beat one shard in every row. Yet with one vote, at 76,000 a second, servers and clients used three of their six cores, and the leader's goroutine only 0.67 of its own.

A timeline of `perf`'s samples, a column for each millisecond, showed why. The leader and its followers took turns, in bursts of about 8 ms. A leader flushed its new entries only after it had applied the replicated ones,
and a follower began its write only after applying. So each round of the log had both applies in it. [An earlier try](hot-leader.md) at overlapping them had found no idle time to use.

## The rule

When 32 KB or more wait to be applied, `Work` first sends and begins the write, and then applies one piece of that size in each turn (c820cc8d). Smaller batches are handled as before.
The leader's goroutine was then busy for 0.85 to 0.90 of the time.

## What it gained

`go -C compare run . shard -systems tollgate -rounds 1 -history=false -warmup 4s -duration 5s`, with sealing, on six cores. The three kinds ran at once on an otherwise idle 32-core machine, and the four programs in turn, three times.
A cell has thousands a second, and then the servers' µs for each. That machine's speed varied by a fifth from run to run.

| | 58cd319e | a7cdcff6 without the rule | a7cdcff6 | The same, built with a profile |
|---|---|---|---|---|
| Simple | 122, 148, 134 at 36, 27, 30 | 129, 135, 127 at 31, 29, 32 | 156, 132, 156 at 30, 35, 29 | 164, 143, 148 at 28, 32, 32 |
| Three legs | 112, 118, 116 at 42, 36, 36 | 133, 123, 108 at 32, 34, 37 | 128, 121, 130 at 38, 40, 38 | 143, 128, 161 at 34, 38, 30 |
| One vote | 88, 82, 80 at 42, 41, 44 | 82, 91, 81 at 45, 40, 45 | 87, 81, 97 at 47, 51, 43 | 95, 88, 88 at 43, 45, 46 |

The rule raised the rate by 8% on average, and lowered it in four pairs of nine. **It saves no processor time**, and there it cost 8% more on average. On a crowded machine, in five pairs,
it raised the rate by 1 to 28%, and changed the cost by -2 to +2%, but once by +17%.

## What each small change gained

A commit and an earlier one ran `BenchmarkCommit` of `lab/costs` on one core at the same moment, twice for each of three kinds of traffic. The noise is about 2%. In real clusters none of this could be told from noise.

| Change | Commits | Time | Kept |
|---|---|---|---|
| Results, calls and steps fit in registers; queued calls, and a door's requests, are read ahead; tables of settled ids are made at their size; a link's check fetches only accounts | 4dc231c2 to b0874171 | -3 to -6% together. They were not timed apart. In profiles, a door's handling of replies fell from 3.8% to 2.5%, sealing left out | Yes |
| Held calls' timers are set in order, and so skip the heap | 25f5b855 | The leader's, with a vote: -7%, -5% | Yes |
| Ids, terms, postings and accounts written by hand | 4182f6da | -4 to +1% | No: it describes each format twice |
| A page leaves out what each posting repeats | 04c0a25f | -5 to +4% | No |
| Prefetch instructions in place of loads | 46ca21be | -1 to +3% | No |
| Entries of a half or a quarter of the size, and more in flight | | 7 to 13% fewer payments a second, in three runs | No |
| A quarter as many pages of accounts are written | | -1%, -6%, -6%, in real clusters side by side | No: a start would replay four times as many postings |

## Building with a profile

`tools/profile` merges the servers' profiles under six kinds of traffic. In the nine pairs above, the median gain was 7.5% of the processor time and 8% of the rate, and two pairs lost.
`gateways.yaml --machines 6 --rate 40000`, with each program on 16 cores, gained nothing: 278, 259 and 269 µs against 268, 262 and 259.

A first build takes the same time either way (305 and 296 s of processor time), but the two share no package. As `default.pgo`, the profile would make anyone who builds and tests compile everything twice.
A release compiles everything afresh anyway, so releases and the comparison use it, and other builds do not.

## What we got wrong, and what is left

- **Profiles blame the codec for a tenth, and hand-written code still gained almost nothing.** That is the third time. So calls are still not [kept as bytes](batches.md): encoding an entry is 3% of the leader's goroutine.
- **We expected prefetching to hide the fifth of the leader's time that is spent reading ahead.** It did not, and this machine has no counters to say why.
- **We suspected the fee account's leader.** `BenchmarkRemoteCredit` checks, logs and applies a credit in 0.6 µs. On 48 machines, at 369,000 payments a second, credits took under a fifth of a core there.
  That shard's replicas paused for 115 to 210 ms every second or two, and their profiles do not show why. One machine, at 490,000 postings a second, did not reproduce it.
- Sealing and archiving are a fifth of a payment's cost. Every replica decodes, encodes, hashes and compresses each row again.
- The leader's goroutine now bounds a shard. Applying is 41% of it, answering 27%, receiving 14%, proposing 9% and sending 5%. Only moving some of that to other cores is left, and it would cost more in all.
