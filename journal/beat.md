# The beat

**Problem.** A round of one shard's log costs about a millisecond of processor time, however little it holds, so work must gather. But a voted payment between two shards meets a dozen stages, and each may make it wait.
With a fixed pace, `peak.yaml --machines 6 --doors 32` had a p99 of 257 to 1,167 ms at 7.5 ms, and tipped over at 5. Deployments needed 2 ms, and distant sites another rule again.

**Chosen.** All machines agree on the length of a beat. Each stage acts at once, unless it is busy and has acted within its *gap*, which is a share of the beat. The gaps follow roughly the square root of what an act costs, over how often a payment meets it.

| Stage | Gap, % | Times met |
|---|---|---|
| A machine that is only a door reads | 50 | 4 |
| Any other reads, unless Raft's packets wake it | 12 | 4, or 8 with no such doors |
| Such a machine sends its own door's calls | 60 | 0, or 2 |
| A leader logs | 100 | 3 |
| Answers leave for a door | 60 | 2 |
| Leaders send to each other; take acknowledgements | 12; 25 | 2; 1 |
| A gateway is written to | 90 | Up to 2 |

The beat is the longest of these, up to 20 ms. Leaders' machines report them, and every machine takes the median.

- `pace`.
- 0.14 ms for each busy replica on the host, which is a budget of about 7,000 syncs a second. That doubles as processors go from 80% to 90% busy.
- Three times as long as entries queue beyond mere jitter. Queueing is what a round takes beyond the quickest of the last seconds, so distance does not count. Jitter may be 7 ms while processors are up to 55% busy, and only 2 ms from 70%.

## What it came to

With steps, at `f018f10d`, the peak's p99 in the worst 10 s was 237, 133 and 153 ms, at 426 to 435 µs a commit. The bare trips and syncs took 18 to 23 ms. 64 shards [collapsed](shared-paths.md).

In turns of 10 s, that peak's p99 was 396, 233 and 175 ms at `58cd319e`, and 109, 69 and 67 at `b4823e64`, which has gaps and less compaction. Those runs waited 131, 58 and 1, and 98, 1 and 1 core-seconds for their host.
A commit took 432 to 453 µs, and then 410 to 433. **The targets of 50 ms and 250 µs are missed.**

These came before, at `b291ca22` on 32 cores, timed for 5 to 15 s. That commit has other work too. None that finished had a violation.

| Load | Result | Wait for the host, core-seconds |
|---|---|---|
| The peak on 48 | **No figures within 120 s** | 1,093 |
| The peak on 6 + 32, sealing | **A p50 of 2.3 s, and 2.4% of clean payments failed** | 273 |
| Gateways on 6, at 100,000 | p50 52 ms, p99 102, 153 µs a commit | 1 |
| At 200,000 | 93, 189, 94 µs | 32 |
| At 100,000, with 64 shards | **51,756 a second, and 3.2% failed** | 412 |
| A lone payment | p50 3.5 ms. Seven bare probes had 3.8 | 0 |
| Idle: 48 servers; 256 shards on 12 | 2.13; 2.02 cores. With steps, 2.08; 2.43 | 0 |

## Gaps against steps

The design before, last at `58cd319e`, also agreed on the beat's phase, and gave each stage a *step* just after the one before. On paper a call then waits once and rides through.

`b261c4f8` can change between the two while a cluster runs. These are two or three seconds each of one run for each layout, on 32 cores, with that commit and a few more settings. No history was checked, and the p99 is the median second's.
The rows with gaps also have [trays and the new flush](shared-paths.md), a grace of 5 ms before the witnesses, and followers that apply after they acknowledge. Their gaps for calls and answers were 40% and 50%.

| Load | Rule | Beat, ms | p50, p99 ms | Servers' cores | Thousands of syncs a second |
|---|---|---|---|---|---|
| The peak on 6 + 32, sealing | Steps | 9, by itself | 62, 126 | 16.9 | 7.8 |
| | Steps, and that grace | 6.5, by itself | 60, 98 | 15.8 | 6.8 |
| | Gaps | 10 | 65, 97 | 16.8 | 4.8 |
| | | 7, in seven variants | 50 to 70, 87 to 132 | 17.6 to 18.8 | 6.5 to 7.9 |
| | | 5, in three | 50 to 60, 86 to 112 | 18.5 to 18.7 | 7.2 to 8.9 |
| | | 3.5 | 55, 96 | 20.0 | 11.2 |
| | | 7.5, by itself | 46, 83 | 18.8 | 8.6 |
| Gateways on 6, at 100,000 | Steps | 3.5 to 4.5, by itself | 56 to 58, 87 to 92 | 17.5 to 17.8 | 13.1 to 14.6 |
| | Gaps | 10 | 61, 98 | 13.5 | 5.0 |
| | | 6 | 52, 83 | 15.8 | 8.0 |
| The peak on 48, with 100,000 terminals | Steps | 6.5 to 8, by itself | 63 to 67, 133 to 196 | 21.0 | 8.5 |
| | Steps, and that grace | 8 | 45, 71 | 19.2 | 6.5 |
| | Gaps | 8 | 45, 74 | 19.6 | 6.3 |
| | | 12 | 58, 93 | 17.7 | 4.4 |
| A lone payment | `8f32eda5`, before any beat | | 2.8 | | |
| | Steps | 2 | 3.2 | | |
| | | None | 2.9 | | |
| | Gaps | 2 | 2.6 | | |

The first run waited 73 core-seconds for its host, unevenly, and its variants differ mostly by that. The others waited 6 or less.

**At one length the two rules about tie.** So they did on 48 virtual machines, in one run each: the p50 was 13.7 ms above its floor with gaps, and 13.0 with steps. Gaps send more packets: with 21 + 27 there, 6.7 a commit against 5.1 to 5.5.
They were chosen because they need no common phase, which the id clock gives only to a millisecond, and cause less of the queueing that slows the beat: 1.6 ms against 2.8, on 48 servers at 8 ms.

**The length matters more.** Gateways had got dearer because processors were only 60% busy, so a full disk passed for jitter, and the beat stayed near 4 ms. Every layout did best at 6,000 to 10,000 syncs a second, and queueing is nearly flat around there, so it cannot find that length.
The budget is from this one kind of disk. A slower one still shows as queueing, and a faster one is not used to the full. Its rise beyond 80% is reasoned from the last rows for 48, and was not timed by itself.

| Also tried | Result | Kept |
|---|---|---|
| A second poller for Raft's packets | Gateways: 46, 71 against 52, 83, for 1.1 more cores, in separate runs | No. It was not tried with shared packets |
| One for all other servers | 48, 87 | No |
| A leader logs only when its last entry is done | The peak at 5 ms: 51, 95 against 60, 112. At 64 shards and 12 ms, rounds still took 27 ms | No |
| A machine's leaders log together | 66, 110 against 67, 132 | No |
| Followers apply after they acknowledge | Gateways: 52, 83 against 55, 91, for 0.8 more cores | No |
| Gaps of 90% for calls and answers | On 48: 49, 78 against 45, 74, with a sixth fewer packets | 60% |

## Other arrangements of steps

`7e351532` can change the steps while a cluster runs. These are 6 s each of one run with `--window 10s` on 32 cores, in order, at about `c07df2ed` with those settings put back. It waited 149 core-seconds for its host. No clean payment failed.
Sealing comes and goes, so only large differences count.

| Beat, ms | Other | p50, ms | p99 of each second | Cores: holders, doors |
|---|---|---|---|---|
| 10, by itself | It was 2.5 times all the queueing | 75 | 120 to 237 | 9.4, 6.4 |
| 10 | | 65 | 108 to 168 | 8.1, 6.4 |
| 8 | | 91 | 110 to 330 | 9.7, 6.7 |
| 8 | Each machine has a phase of its own | 71 | 117 to 244 | 9.0, 6.8 |
| 8 | Leaders' packets wake the doors, which write to gateways at once | 101 | 258 to 460 | 10.0, 6.9 |
| 8 | And late answers have a second step | 89 | 225 to 321 | 9.4, 7.4 |
| 8 | And leaders log later | 107 | 187 to 391 | 9.7, 7.4 |
| 8 | The two trios are half a beat apart | 74 | 184 to 201 | 9.9, 7.0 |
| 8 | The six holders take turns, and doors send to each in time for it | 111 | 246 to 468 | 9.4, 7.9 |
| 8 | And answers have two steps | 98 | 246 to 385 | 9.8, 8.0 |
| 12 | Leaders log and answer twice in a beat, and wake the doors | 103 | 245 to 365 | 9.9, 7.2 |
| 8 | The witnesses' grace is 6 ms, from here on | 65 | 114 to 123 | 9.3, 6.7 |
| 8 | Holders' threads ask the kernel for slices of 0.1 ms | 66 | 91 to 187 | 9.5, 6.4 |
| 8 | And so do the doors' | 61 | 98 to 115 | 9.2, 6.9 |
| 8 | And the load's | 74 | 112 to 413 | 9.5, 7.2 |
| 6.5 | The six holders take turns | 95 | 343 to 923 | 9.8, 7.8 |
| 6.5 | | 60 | 94 to 170 | 9.6, 6.6 |

Whatever woke the doors more than twice in a beat lost, though on paper it waits less.

## What we got wrong

- We expected the steps to halve the wait at the peak. There, 30 threads were waiting to run while 8 cores were idle, on average, and a round took 5.5 ms. So calls often miss their steps.
- The first rule was 2.5 times all the queueing. On 48 virtual machines, all under 41% busy, it took their jitter for queues and slowed the beat to about 10 ms. The p50 was 71 ms and the worst p99 155, against 39 and 94 at a fixed 2 ms, in one run each.
  Their rounds vary as much as those of a host that is three quarters full, so rounds alone cannot tell the two apart.
- The kernel's choice of cores is not what holds the peak up. Giving the load, the doors and the holders cores of their own, or short slices, left each second's p99 at 85 to 247 ms, against 85 to 169.
- Replicas that share one disk pay for being in step. 48 syncs at one moment took 1.9 ms each, against 0.3 when spread out, and 6 larger ones 0.8.
- A first run of all the options waited 965 core-seconds for its host. It had waits of seconds at every fixed beat from 6 to 16 ms, and recovered when the beat was left to slow to 20.

## The floor, and what is left

Doors took 9 cores. They take 7 now, and 6.4 at a beat of 10 ms, which is 160 µs a commit. By a profile, 33% is the kernel's sending, which on loopback includes the receiver's TCP and its waking, and 9% is its reading and epoll.
So 67 µs is the floor for these messages, and TLS adds about 16. No other part is over 7%, and most is cache misses on connections that speak once in seconds.

Only fewer messages would gain much. Idle listeners' probes are 46,000 a second by arithmetic, about two fifths of all that doors read and write. They are what finds [a frozen server](idle-clients.md) within a vote's time, so they stay.

At rest, heartbeats gather for a beat, and leaders pass over links that have nothing to say. That took 256 shards on 12 servers from 1.93 cores to 1.45, in one run each on five crowded cores.
Of 48 idle servers' time, 41% is Go's scheduler and monitor: each wakes about a hundred times a second, for ticks, heartbeats and their acknowledgements. There, replicas that tick with their door took 1.26 cores and a tenth of the pings 1.29, against 1.24.
Only fewer ticks would help, and failures are found by those.
