# How to lay out 48 machines

**Problem.** Machines with many replicas, and machines that are only doors, had run only on one computer. There a packet is cheap and processors are scarce. Between virtual machines it is the other way round.

**Questions that only separate machines could answer,** written before the runs. They need the full size, since the peak's 500,000 connections need 26 doors of 20,000 files, and the network's cost grows with its packets.

1. What is the floor on those machines under the peak, and which stages hold the rest of the wait?
2. How many of the 48 should hold replicas, and how many should lead?
3. Does a longer pace, with fewer packets, shorten the wait?
4. How much processor time does the virtual network take, on doors, leaders and load machines?
5. In the best layout, how do the last release and today's code compare? What do sealing, and the loss of a leader, a door or a site, cost?

**Chosen.** A server for each replica, and no machine that is only a door. It tied with two other layouts on the wait, and leaves most files and processors for when a site is lost. It costs the most processor time.

## The floor

A ping on idle machines would flatter the network, and `tollgate slow` gives quantiles that do not add up. So `bench` sends bare probes along the payments' routes, under the load, and joins the servers' samples with its own records.

Its limits: the probes wait for a plain majority, which understates it. They start from one load machine, and use every door, even a starved one that terminals have left, which may overstate it.
And it rises with the servers' own packets, so a design that sent fewer would have a lower floor.

## The options

Each row is one run of `peak.yaml`, for 15 or 20 s, in milliseconds. A and B are two sets of machines, and B's hosts were busier. No clean payment failed, and no promise broke.

| Set | Code | Holders + doors | p50 | Worst p99 | Floor: p50, p99 | µs a commit |
|---|---|---|---|---|---|---|
| A | `ceb0ca6` | 48 | 33 | 101 | | 573 |
| A | Before the beat | 12 + 36 | 55 | 160 | 27, 79 | 494 |
| A | `56e0bab2`, whose beat slowed itself | 6 + 42 | 93 | 234 | 20, 66 | 329 |
| A | | 12 + 36 | 53 | 128 | 18, 48 | 393 |
| A | | 48 | 71 | 155 | 20, 50 | 510 |
| A | `1d9c7dd8`, with the beat held at 1 ms | 48 | 43 | 115 | 24, 62 | 788 |
| A | At 2 ms | 48 | 39 | 94 | 23, 56 | 721 |
| A | | 21 + 27 | 40 | 84 | 20, 52 | 582 |
| A | At 2 ms, with no grace before the witnesses | 21 + 27 | 37 | 73 | 20, 48 | 583 |
| A | At 4 ms | 21 + 27 | 48 | 101 | 20, 55 | 489 |
| B | `4ba9d9ce`, with a grace of 0.5 ms | 12 + 36 | 67 | 204 | 31, 97 | 463 |
| B | | 18 + 30 | 52 | 106 | 31, 70 | 557 |
| B | | 21 + 27 | 50 | 103 | 27, 57 | 641 |
| B | | **48** | 46 | 102 | 28, 59 | 745 |

Set A led to three changes: [the beat](beat.md) no longer takes jitter for queues, leaders leave a machine that is 40% busy, and the grace is 0.5 ms.

The network's tunnel took 0.4 to 0.5 of a core on a leader's machine or a load machine, 0.3 to 0.4 on a door, and about 0.2 on one that only followed. Most machines resent under 10 segments a second, of tens of thousands.

## What it came to

In turns on set B, the p99 in the worst 10 s was 107, 139 and 124 ms at `56242644`, and 242, 155 and 196 at `ceb0ca6`. **That is 0.63 of it, and misses a half.** The p50 is no better, and a commit takes 30% more processor time.
The floor's p99 was 63, 64 and 84 ms, so 50 is out of reach on those hosts without fewer trips or packets.

**A lost site misses its 400 ms, and is worse than the 493 last measured,** on other machines. Its shards had leaders within half a second, but the p99.9 was 911 ms, and the p99 stayed between 220 and 630 until the site was back.
The likely cause is that a shard then needs both of its other replicas, and one shard had them on hosts that withheld 20% and 65% of their time. No machine was over 60% busy.
With 18 + 30 it was 1,864 ms, and the slowest payments all ended about 3.8 s after the fault. Those doors were nearly out of files, so some terminals may have had no standby.

**Five minutes of sealing failed 52,915 clean payments,** with no violation, and was not run again. From second 78 to 151, the p99 was mostly seconds. The stages put that between terminals and doors, while the servers' own were as usual.
First one load machine, whose host withheld 55% of its time, resent 16,500 segments a second. Then another, at 45%, resent 9,300. So their tunnels probably dropped packets, though other machines were as starved and resent none.
It is not known whether the clients' pings and redials kept that going, as they might on a shop's one uplink. In the last 110 s, which also sealed, the seconds' p99s were 71 to 167 ms.

**Gateways miss 500,000 a second.** Offered that, with a window of 10 s, it committed 437,115 at 112 µs each, and 6.5% of clean payments failed. No machine was over 62% busy.
Nearly half of the median wait was for other shards to log the decision, so one shard is the likely limit: we suspect the fee account's. On set A, 18 + 30 carried 400,000 for 10 s, with a p99 of 531 ms and no failure.

## The release's runs

These were fixed before its code was, and each is made once, on one set of machines, with a fresh cluster that has a server for each replica. One computer cannot give their figures.

1. `peak.yaml`, three times in turns with `ceb0ca6`.
2. Five minutes of it, with sealing.
3. 140 s of it, in which the busiest leader, the door with most terminals and the site with most leaders lose power for 12 s, at about 23, 45 and 89 s.
4. `gateways.yaml` for 20 s with sealing, at 500,000 a second, and at 400,000 if that misses.
5. `growth-before.yaml` on six machines with four shards, which are the fewest with witnesses. Then `machine spread`, `grow` and `growth-after.yaml`. What a cluster carries is the most that it commits in 3 s whose median p99 is within 250 ms.
6. If there is time, 1,000,000 terminals without standbys and 100 million accounts. Their files need 60 servers.

## What we guessed wrong

- That fewer packets would be quicker ones. On 48 servers, a beat of about 10 ms in place of 1 cut the floor's p50 by under 5 ms, and each step above 2 ms added more than it saved.
- That gathering leaders would help. On 4 cores it made their machines the bottleneck.
- That eight doors failed on one machine because they were slow. They had 160,000 files for 500,000 connections, and `bench` now says so at once.
