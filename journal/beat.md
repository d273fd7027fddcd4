# The beat

**Problem.** A round of one shard's log costs about a millisecond of processor time, however little it holds, so work must gather. But a voted payment between two shards meets a dozen stages, and each may make it wait.
With a fixed pace, `peak.yaml --machines 6 --doors 32` had a p99 of 257 to 1,167 ms at 7.5 ms, and tipped over at 5. Deployments needed 2 ms, and distant sites another rule again.

**Chosen.** All machines agree on the length of a beat. Each stage acts at once, unless it is busy and has acted within its *gap*, which is a share of the beat. The gaps follow roughly the square root of what an act costs, over how often a payment meets it.

| Stage | Gap, % | Times met |
|---|---|---|
| A machine that is only a door reads | 50 | 4 |
| Any other reads, unless a mate's or a witness's packets wake it | 12 | 4, or 8 with no such doors |
| Such a machine sends its own door's calls | 60 | 0, or 2 |
| A machine's leaders log, [all together](#rounds-that-a-machine-makes-together) | 100 | 3 |
| Answers leave for a door | 25 | 2 |
| Leaders send to each other | 12 | 2 |
| A gateway is written to | 40 | Up to 2 |

The beat is the longest of these, up to 20 ms. Leaders' machines report them, and every machine takes the median.

- `pace`.
- 0.14 ms for each busy replica on the host, which is a budget of about 7,000 syncs a second, or 0.1 ms if a machine has several. That doubles as processors go from 80% to 90% busy.
- Three times as long as entries queue beyond mere jitter. Queueing is what a round takes beyond the quickest of the last seconds, so distance does not count. Jitter may be 7 ms while processors are up to 55% busy, and only 2 ms from 70%.
  A machine that has a host to itself counts none of it up to 55%. On 48 such machines the beat had slowed while they were 12% busy. That rule was not timed by itself: its evidence is [the run at a fixed 2 ms](#what-we-got-wrong).

## Rounds that a machine makes together

**The aim** was half of the p99 at the peak on one machine, and under 50 ms. **It is missed.** The gain is about 8 ms of the p50 and a sixth of the p99, for a little less processor time.

`476ef3cc` can change each rule while a cluster runs: see its `tools/trial`. The runs below are of that commit and its ancestors, on 32 cores, with `peak.yaml --machines 6 --doors 32 --window 10s` and a vote timeout of 3 s.
Each figure is the p50 / p99 in ms of **one spell of 2 or 3 s**, and no history was checked. Like spells differ by up to a fifth, and by more when the host is busy, so small differences mean nothing.

### Where the time went

| Near the p50, ms | Terminal | Door | Queues, two | Rounds, two | Voters | Deliver | All |
|---|---|---|---|---|---|---|---|
| The floor | 0.4 | 0.4 | 0 | 2.9 | 0.5 | 1.9 | 6 |
| Before | 4 | 5 | 6 | 12 | 9 | 12 | 50 |
| With no syncs, which is unsafe | 4 | 4 | 6 | 6 | 8 | 8 | 38 |
| With no syncs, no sealing, and hardly a gap but the leaders' | 3 | 2 | 6 | 6 | 5 | 8 | 32 |
| Now | 3 | 4 | 4 | 15 | 7 | 13 | 47 |

The fourth row had a p99 of 52 ms. So no choice of gaps, and no cheaper sync, can reach the target on this machine at this cost for a payment.
Servers and load take 25 of the 32 cores, and about 20 of the servers' threads are waiting for a core at any moment. A round wakes a dozen threads in sequence, and each waits its turn. **Whatever made more rounds made the wait longer.**

| The rules before, with one change | Result | Servers' cores |
|---|---|---|
| None | 50 / 78, 52 / 84, 60 / 97 | 17.7, 17.7, 16.7 |
| A beat of 4 ms, not 6.5 | 62 / 110 | 19.4 |
| No sync of marks; of anything; that, at 4 ms | 46 / 75; 38 / 60; 34 / 64 | 18.0; 16.8; 18.7 |
| Machines with replicas at nice -15; that, at 4 ms | 53 / 86; 59 / 178 | 17.9; 20.6 |
| A fixed 7 ms | 54 / 96, 51 / 81 | 17.8, 17.2 |
| And leaders log twice in it; as soon as their last entry is done | 63 / 100; 49 / 77 | 19.0; 17.5 |
| And hardly a gap but the leaders' | 48 / 84 | 18.8 |

### The design

- A machine's leaders log at the same moments. So its replicas, and its mates', have their work at the same moments all through the round.
- The last replica to finish a turn sends the packets of them all, and [syncs all their logs at once](one-log.md). It waits for none that has been at work for a quarter of a beat. This replaces the timed space between a path's packets.
- Such replicas sleep on channels, and the poller yields its thread to them. One thread then does for eight short turns.
- A follower applies entries just after it has acknowledged the newest, so that it holds up no other's round.
- Other leaders' messages wake a resting leader, which used to look four times in a beat. A witness's packets wake the poller, as a mate's do.
- Answers come in bursts, one for each round, so their gaps could shrink.

| At a beat of 5 ms, unless it says | Result | Servers' cores |
|---|---|---|
| The rules before, in the same run | 56 / 95 | 17.5 |
| **All of it** | 47 / 77 | 16.8 |
| And a follower yields before it applies, as in the next six rows. That was not kept | 47 / 88, 47 / 74 | 16.7, 17.1 |
| **The beat finds its own length,** which was 6 ms | 48 / 76 | 16.2 |
| Without the poller's yield | 55 / 113 | 17.3 |
| Followers apply when they used to | 54 / 92 | 17.0 |
| All machines are in one phase | 47 / 78 | 16.8 |
| Offers are always made | 48 / 92 | 17.4 |
| Threads ask the kernel for slices of 0.1 ms: those of machines with replicas; of doors too | 50 / 87; 69 / 121 | 17.3; 18.4 |
| In an earlier run, with no yield and the old applying: the rules before | 50 / 79, 55 / 88 | 17.5, 17.1 |
| Together, with the old gaps; at 7 ms; at 4 ms | 59 / 92; 54 / 83; 60 / 103 | 16.7; 15.3; 17.7 |
| Together, with the new gaps | 40 / 61 | 16.1 |
| A leader waits for its last entry | 51 / 81 | 16.0 |
| In another: each replica keeps a thread of its own | 63 / 107, and 55 / 94 at 6 ms | 17.8, 17.3 |

A second run, with short slices throughout, had 52 / 87 for all of it, 57 / 90 without the yield, and 60 / 103 with the old applying. It grew slower as it went on.
Then its leaders were made to spread over four machines, which shares less: 64 / 114 and 72 / 191 at the fixed 5 ms, against 62 / 104 for the rules before at 8.5 ms.
Two runs whose host was busy had 55 / 97 to 112 / 201 in all the variants with a thread for each replica, against 57 / 96 and 60 / 105 before.

`gateways.yaml --machines 6 --rate 100000` had 50 / 121 and 53 / 86 before, on 17.1 and 17.9 cores. Now it had 45 / 109 on 17.9 at its own beat, 49 / 74 on 17.6 at 5 ms, and 52 / 79 on 15.6 at 6 ms. Neither the yield nor the applying made a difference there.
With a server for each of 48 replicas at 10,000 a second, it was 31 / 53 and 35 / 87 before, and 31 / 52 and 31 / 54 with the steps and the new wake-ups.

A light load ran on four cores of a crowded machine, three times each in turn: `small.yaml --machines 6 --shards 8 --rate 200`. It had 8.3 / 34, 9.0 / 19 and 10.0 / 20 before, and now 6.2 / 15, 5.8 / 11 and 8.3 / 214.
In that last run the floor's p99 was 49 ms, against 5 to 20 in the others. A commit took 45 packets, and now 38 to 40.

Whole runs of `847ef91f`, one each, broke no promise and failed no clean payment:

| | p50, ms | p99 in the worst 10 s | µs a commit | Syncs a commit | Wait for the host, core-seconds |
|---|---|---|---|---|---|
| The peak, for 20 s | 56 | **113** | 384 | 0.06 | 230 |
| Gateways, for 8 s, with a vote timeout of 3 s | 49 | 87 | 186 | 0.04 | 1 |

Whole runs of the peak for 15 s, in turns on an idle machine, with the history checked. The first run before waited 53 core-seconds for its host, and the others under 4.

| | p50, ms | p99 in the worst 10 s | µs a commit | Syncs a commit |
|---|---|---|---|---|
| Before, `11bac550` | 64, 51, 46 | 129, 80, 74 | 420, 435, 433 | 0.21, 0.27, 0.29 |
| With these rounds and the ring, `5b9478b6` | 43, 37, 38 | 77, 63, 69 | 430, 442, 423 | 0.10, 0.13, 0.10 |

### Wrong guesses

- That a quarter of the syncs would give rounds of 2.5 ms. They took 9, which was slower than before. Eight threads woke at each hop, and the round waited for the last of them to get a core.
- That a door should be woken by its leaders' packets, now that those come once in a round. That gave 54 / 87 and 67 / 173, against 51 / 79 and 63 / 107.
- That a leader should log as soon as its last entry is done. It only ties here. It did save 48 servers on one disk from a beat that was too quick, 29 / 48 against 57 / 90, but so does the budget of syncs.

**What is left** is processor time. Doors and the load's generator each take over 7 cores, and every core that is freed shortens each of a payment's forty or so wake-ups.

## What the gaps came to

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

## Tried by someone else

Rounds that are made together ran in [the ring's trials](one-log.md#tried-by-someone-else), and no replica hung in one.

`TestReplicasThatAreAtWorkTogetherShareEvenRaftsPackets` was weaker than the test that it replaced. It did not check that a packet which is held back wakes the poller: without that wake-up, the package's short tests still passed. Nor did it check that none is held when there is no beat. It now checks both.
