# One beat for all machines

**Problem.** `peak.yaml --machines 6 --doors 32` had a p99 of 257 to 1,167 ms at a pace of 7.5 ms, and tipped over at 5 ms. Deployments needed 2 ms, and distant sites another rule again.
A voted payment between two shards met these deliberate waits, each on a timer of its own. They are reckoned from the code, in paces.

| Wait | Times met | Mean | Worst |
|---|---|---|---|
| A poller reads | 8 | 1/8 | 1/4 |
| A path to or from a door sends | 4 | 1/2 | 1 |
| A path between leaders sends | 2 | 1/4 | 1/2 |
| A leader logs. Its pace stretched to 3/4 of a round | 3 | 1/2 | 1 |
| A resting leader looks at an acknowledgement | 1 | 1/2 | 1 |
| A gateway's outbox is written | 2 | 1/2 | 1 |
| **All** | 20 | **6.5** | **13** |

That is 49 ms at 7.5, and [a scale model](tuning-machines.md) had a p50 of 49 to 58. The witnesses' grace is no such wait: it ends when the third replica answers, and costs at most 2 ms in each of three rounds.

**Chosen.** All machines keep one beat, whose phase comes from the id clock. Each stage has its step: doors send calls at 0 of 32, leaders log at 6 and take acknowledgements at 22, answers leave at 24, and doors pass them on at 28.
The proposal and the vote each wait once, and the decision takes one more beat. That is 3.75 beats, *with* the trips and syncs. A stage that has been quiet acts at once.

The beat lasts three times as long as entries queue beyond mere jitter, from `pace` up to 20 ms. Queueing is what a round takes beyond the quickest of the last seconds, without applying. So distance does not count, and neither does a disk that is always as slow.
Jitter may be 7 ms while processors are up to 55% busy, and only 2 ms from 70%. Leaders report the rest, and every machine takes the median.

## What it came to

**The peak's targets, of 50 ms and 250 µs, are still missed.** These ran at `f018f10d` on 32 cores, whose memory had been touched once beforehand. The earlier figures are from other days, and that commit has much other work too.

| | Earlier | Now |
|---|---|---|
| The peak: p99 in the worst 10 s, three runs | 257, 1,167, 475 ms, without sealing | 237, 133, 153 ms, with it. The bare trips and syncs took 18 to 23 |
| Its cost for a commit | 419 to 443 µs | 426 to 435 µs |
| The peak with sealing, one run at `8f32eda5` on untouched memory | 9,907 ms and 509 µs, and 2,987 clean payments failed | None failed |
| `gateways.yaml` at 100,000 a second, 16 shards | 192 µs | 183 µs |
| The same, 64 shards | 25,995 a second | **3,253 a second** |
| Idle: 48 machines; 256 shards on 12 | 2.21; 3.49 cores | 2.08; 2.43 |
| A lone payment's p50 | 2.2 to 2.5 ms, at `b23728b` | 3.2 ms |

## The collapse at 64 shards

**A pass of the poller read at most 256 KiB from each server, or 1 MiB from a mate.** When the load begins, 32 leaders are on one machine, and its passes take up to 200 to 500 ms. So it read less than it was sent.
Within five seconds a sender's backlog reached 32 MiB, and packets were dropped. Each loss had the doors send their calls again, and links timed out 4,000 to 8,000 times a second. Traffic tripled, so the backlog never cleared.
A turn is now 8 MiB, unless the sender is only a door.

Each row is one run of the first 13 s of that load, with the commit "Let an experiment trace the collapse at 64 shards". The doors counted payments that a leader answered without a problem, so repeats count too. No history was checked.

| Change | Thousands a second, in each of the last five | Wait for the host, core-seconds |
|---|---|---|
| None | 3 to 14 | 157 |
| A beat of 20 ms from the start | 0 to 2 | 185 |
| Leaders do not move for fitness or load | 0 to 9 | 284 |
| Links send again after 4 s, not 0.4 | 1 to 16 | 28 |
| Links wait four round trips longer | 0 to 15 | 11 |
| **Turns of 8 MiB**, two runs | 40 to 65; 112 to 118 | 38; 28 |
| Those, and four round trips | 57 to 81 | 6 |
| Those, and 4 s | 62 to 86 | 209 |
| Those, 4 s, and each replica gathers its letters before it locks a path | 44 to 78 | 149 |
| All three, and leaders do not move | 29 to 73 | 187 |

**No run with long turns collapsed, but only one kept up.** In the worse of the two with no other change, the backlog still filled for six seconds. The first seconds are slow in every run, and the full benchmark is yet to be repeated.

We first blamed the cost of rounds, and then the paths' locks, at which goroutines did wait 1,090 s in one run. But a lock that spins committed 5,235 a second and gathered letters 17,252, against 6,340.
Those locks may still be why passes are slow. Links that wait by the round trip are the next thing to try: that run lost no packet. They change the protocol's timing, so they need the simulator first.

## What each part gained

| Change, by itself | Where | Before | After |
|---|---|---|---|
| Machines in step, and not each at a phase of its own; 8 ms | 4 cores, a third busy, 4,000 a second | p50 36 ms, p99 61 to 66 | 32, 50 to 51 |
| The same | The full peak, on 32 cores | 71, 117 to 244 | 65 and 91, 110 to 330 |
| An idle poller is not woken every 20 ms | 48 idle machines, on 4 crowded cores | 1.80 cores | 1.59 |
| A busy poller's files no longer wake Go's own | 4 doors, 4,000 a second | 3,300 switches a second | 2,800 |

Each is one run, and the p99s are of single seconds. **So the steps gain only while a hop is surer than an eighth of a beat.** At the full peak it is not, and what helps there is fewer packets and wake-ups, and a beat that slows.

## The options, at full size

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

Whatever woke the doors more than twice in a beat lost, though on paper it waits less. Two candidates were not built. One packet in flight on each path would send as fast as a near network answers, and as slowly as a far one does.
A budget of processor time sees neither a host that is shared nor a network that is full.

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

At rest, pings are a third of the time, and Go's scheduler and monitor nearly half: a machine wakes about a hundred times a second, for its ticks, heartbeats and their acknowledgements.
