# Waits and messages between terminals and doors

**Problem.** At `58cd319e`, `peak.yaml --machines 6 --doors 32` had a p99 of 181 ms, of which the stages `terminal` and `voters` were 75. Their floor was 4.5. The doors took 6 cores, and so did the load.

**Chosen.** We mended the load's dozing and its connecting, and stopped doors from moving terminals by handshake on a crowded host. **No message was dropped, and doors cost little less than they did.**

## Where the time goes

| Part of those stages | Size |
|---|---|
| A call waited for the door's step of [the beat](beat.md), as that then was | Reading every millisecond cut `terminal` from 5.7 to 2.9 ms at the p50, but `door` rose from 7.5 to 9.5. The call only waited further on |
| A gateway's own pace, which the workload sets | By arithmetic, half of 2 or 5 ms for a proposal, and again for a vote |
| The load's dozing | By arithmetic, half a millisecond each for an invitation, a vote and an answer |
| Getting a lease | A whole round, for 2% of payments. It was counted in `terminal`, and is now a stage of its own |
| A load process that is not running | In the two worst seconds of 66, whose p99s were 164 and 173 ms, the 32 processes stood still for about 7 s in all, in spells of over 10 ms. In most seconds that was under 0.1 s |
| Collections in doors | One or two in most seconds, with no effect that we could see. The load's processes made none |

Those two seconds came first in their run, while packets still woke the load. Later spells with that setting were not as bad, so we do not know that it was the cause.

## What is sent

These are thousands a second, at 40,000 payments a second. With all servers' own packets and all bare acknowledgements, the kernel sent 394 thousand segments.

| The doors' writes | |
|---|---|
| Answers to terminals | 41 |
| Empty batches to idle terminals | 33 |
| Invitations to terminals, each at one door | 17 |
| Empty batches to terminals that have waited 150 ms | 10 |
| Anything to gateways | 7 |
| Pushed outcomes, checks, moves and welcomes | 0.2 |

A vote's answer is already its outcome. So only the empty batches could go, and they are how [a frozen server](idle-clients.md) or [a dark path](second-paths.md) is found.

## The options

`2c4b3f05` can change these while a cluster runs. They ran on `58cd319e`, in one run on 32 cores with `--window 10s --pace 8ms`, three times each in turn, for 3 s at a time. It waited 30 core-seconds for its host, and checked no history.

| | p50; p99, ms | Cores: doors; load | Thousands of segments a second |
|---|---|---|---|
| As before: the load's sockets were still in the runtime's poller, so a door's write woke a thread for nothing | 59; 143 | 6.56; 6.31 | 394 |
| Packets do not wake the load | 56; 90 | 6.64; 6.36 | 400 |
| **And it keeps its processor while it dozes** | 53; 86 | 6.30; 6.46 | 394 |
| That, and both ends fetch 16 connections' objects ahead of their use | 55; 90 | 6.42; 6.56 | 400 |
| That, and a door speaks just before an idle terminal would ping | 56; 93 | 6.41; 6.01 | 362 |
| That, and doors read, and write to gateways, every 2 ms | 61; 110 | 7.34; 6.70 | 405 |
| That, every 1 ms, and doors speak first | 53; 89 | 7.59; 6.10 | 371 |

In the last four rows, "that" is the chosen row. The first row's median second had a p99 of 92 ms, so its 143 is mostly one second.

Speaking first saves one packet in three of each probe, and none of the door's time. An idle terminal would also take twice as long to notice that only its own sending fails. So it lost.

With `gateways.yaml` at 100,000 a second, writing to gateways every 2 ms gave a p50 of 70 ms, and every 1 ms 86, against 67.

These ran on a few cores of a busy machine.

| Change, by itself | Before | After |
|---|---|---|
| **The load may use odd ports.** Beyond 14,000 connections to one door, Linux searched every even port for each new one | 0.8 ms a connection. The full peak connected in 49 s | 0.04 ms; 38 s, on the other 32-core machine |
| **A thrifty load's work counts towards its rest.** The p99 of its lateness, at 25,000 payments a second | 2.8, 3.7 and 3.4 ms, at 18 to 21 µs a commit | 2.1, 2.4 and 2.6, at 23 to 25 |
| The history is mapped 128 KiB at a time, and not 1 MiB. The same, at 22,000 | 5.4, 4.6 and 3.8 ms | 6.7, 3.6 and 4.3. Dropped |
| **A door sorts its callers, and not their sessions,** when it plans moves. Four doors' planning, at its height | 11% of a core | 6% |

## A server for each replica, on one machine

**That layout collapsed at the peak.** In one run of the experiment, before the beat lost its steps, the servers took 18.5 cores and the load 8.6, and the p50 was 2 to 5 s. It waited 175 core-seconds for its host.
Slowness feeds itself there: pings doubled to 88,000 a second, and segments to 750,000. What began it was not traced.

An eighth of the load, with 12 servers on 3 cores, showed one way in. Ten seconds after a stall of 2.5 s, two doors that seemed slower than the rest began to move their terminals.
Handshakes then took a fifth of the processors for 4 s, the p50 was 2 s, and 291 clean payments failed. Doors count all of a host's idle processors as their own to spare.
A door whose processors are over 75% busy, with any program, now takes only terminals that have a standby there. The same run then had no such spell, and 2 failed. That is one run each, and in the second no door sent terminals away for being slow.
In a third, at `a7d7cc26`, three did, with hardly a handshake, and 1 payment failed. But its p50 was 707 ms: it was short of processor time nearly throughout.

Even without handshakes, the pings and checks of a slow spell took about a sixth of those cores. Two cures were switched on and off during runs of that eighth, on a busy machine. **Neither was kept, or tried at full size.**

| Cure | Seconds until the p50 was under 100 ms again: without it | With it |
|---|---|---|
| The load has three times the servers' weight with the kernel. Stalls of 0.8 s | 1, 1, 1 | 1, 4, 1 |
| A door that is over 90% busy and much pinged says that it is 200 ms behind (`c94e3928`). Stalls of 1.5 s, at 6,200 payments a second | 5, 7, 6, 2, 7, 3 | 4, 5, 5, 5, 3, 3 |
| The same, with stalls of 0.5 s at 8,000 | 3, 1, over 10 | 1, 2, 2 |

In the simulation the second cut pings from 8,519 to 3,138. But a terminal would notice a dark path half a second later, and the noise is as large as the gain. It is the next thing to try at full size.

## What we got wrong

- Much of a door's profile is cache misses, so we expected a tenth from fetching ahead. The time moved into the fetching.
- We expected the needless wake-ups to be most of the kernel's sending. On five cores they were up to a sixth of a door's time, and at full size too little to see.
- We suspected that the history's mapped file made the load wait for the disk. A trace of 9 s found no such wait.
