# How to lay out 48 machines

**Problem.** Machines with many replicas, and machines that are only doors, had run only on one computer. There a packet is cheap and processors are scarce. Between virtual machines it is the other way round.

**Questions that only separate machines could answer,** written before the runs. They need the full size, since the peak's 500,000 connections need 26 doors of 20,000 files, and the network's cost grows with its packets.

1. What is the floor on those machines under the peak, and which stages hold the rest of the wait?
2. How many of the 48 should hold replicas, and how many should lead?
3. Does a longer pace, with fewer packets, shorten the wait?
4. How much processor time does the virtual network take, on doors, leaders and load machines?
5. In the best layout, how do the last release and today's code compare? What do sealing, and the loss of a leader, a door or a site, cost?

**Chosen.** A server for each replica, and no machine that is only a door. It tied with two other layouts on the wait, and leaves most files and processors for when a site is lost. It once cost the most processor time, and now ties on that too.

## The floor

A ping on idle machines would flatter the network, and `tollgate slow` gives quantiles that do not add up. So `bench` sends bare probes along the payments' routes, under the load, and joins the servers' samples with its own records.

Its limits: the probes wait for a plain majority, which understates it. They start from one load machine, and use every door, even a starved one that terminals have left, which may overstate it.
And it rises with the servers' own packets, so a design that sent fewer would have a lower floor.

## The options

Each row is one run of `peak.yaml`, for 15 to 40 s, in milliseconds. A, B and C are sets of machines. B's hosts were the busiest, and C's the quietest. No clean payment failed, and no promise broke.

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
| C | [An experiment](marks.md), whose beat has gaps | 21 + 27 | 33 | 76 | 18, 43 | 652 |
| C | | **48** | 30 | 73 | 17, 37 | 648 |

Set A led to three changes: [the beat](beat.md) no longer takes jitter for queues, leaders leave a machine that is 40% busy, and the grace was 0.5 ms, until [that proved useless](marks.md).

The network's tunnel took 0.4 to 0.5 of a core on a leader's machine or a load machine, 0.3 to 0.4 on a door, and about 0.2 on one that only followed. Most machines resent under 10 segments a second, of tens of thousands.

## The release's runs

These were fixed before its code was, and each is made once, on one set of machines, with a fresh cluster that has a server for each replica. One computer cannot give their figures.

1. `peak.yaml`, three times in turns with `ceb0ca6`.
2. Five minutes of it, with sealing.
3. 140 s of it, in which the busiest leader, the door with most terminals and the site with most leaders lose power for 12 s, at about 23, 45 and 89 s.
4. `gateways.yaml` for 20 s with sealing, at 500,000 a second, and at 400,000 if that misses.
5. `growth-before.yaml` on six machines with four shards, which are the fewest with witnesses. Then `machine spread`, `grow` and `growth-after.yaml`. What a cluster carries is the most that it commits in 3 s whose median p99 is within 250 ms.
6. If there is time, 1,000,000 terminals without standbys and 100 million accounts. Their files need 60 servers.

## What it came to

These ran at `b4823e64`, on set D, and no promise broke. The earlier figures are of `56242644`, on set B, so the hosts explain some of each difference.

| | Earlier | Now |
|---|---|---|
| The peak: p99 in the worst 10 s | 107, 139, 124 ms | 115 ms; 20,017 payments failed; 85 ms |
| The same for `ceb0ca6`, in turns | 242, 155, 196 | 132, 122, 189 |
| **The ratio of their medians, which should be a half** | 0.63 | **0.87** |
| The p50, and `ceb0ca6`'s | 43 to 46; 41 to 57 | 38 to 43; 33 to 39 |
| The floor's p99 | 63 to 84 | 51 to 62 |
| µs a commit, and `ceb0ca6`'s | 743 to 755; 573 to 579 | 694 to 711; 565 to 571 |
| Five minutes of sealing: the worst 10 s, and the median second | 52,915 payments failed | 106 and 78 ms, or 1.36 times |
| p99.9 after a lost leader; a door; a site | 194; not valid; 911 ms | 283; 195; 609 |
| Gateways: committed a second, of 500,000; of 400,000 | 437,115 | 391,036; 339,999 |

**A starved load machine stalls its terminals.** That has now happened in four runs at the peak, and in none of `ceb0ca6`'s here, though one of those also had a load machine lose 60% for a moment.
Once its host withholds over half of its time, its tunnel queues, and it resends 20,000 segments a second. It then carries twice its usual segments, so the stall outlasts the starving: by about 10 s in the two runs where we saw both end.
On one computer, 3,000 terminals behind a line that was a sixth too narrow for 3 s, and then had room to spare, failed 836 payments. With TCP's own 200 ms before a resend they failed 1,002, with pings 20 times later 1,274, and with both 749. So [neither rule](shared-uplink.md) is the cause. By arithmetic, idle terminals send about half of the packets.

**The faults came at 23, 53 and 102 s.** The lost leader was the fee account's, which half of all payments need. The earlier run lost the one that sent most messages, so 283 and 194 ms are not alike.
The lost site's six shards all had leaders within 0.1 s of each other. But 104,000 terminals changed doors, and that second's p99 was 601 ms. It was then 143 to 255 ms until the site was back, since each shard needs all four of its remaining replicas and witnesses.
Two trials on set C had a p99.9 of 482 ms, before terminals were [told in slices](standby.md), and of about 4 s, during one of those stalls. So slices have shown no gain at this size. With 18 + 30 on set A it was 1,864 ms, and those doors were nearly out of files.

**Gateways fail at both rates.** Two or three shards had calls queue for half a second, and entries take 125 to 236 ms. The fee account's was always one, and no machine was over 68% busy.
In a trial on set C, those replicas' goroutines had 0.5 to 0.7 of a core, and threads waited nearly as long for one as they ran. All three of the fee account's paused for 100 to 200 ms every second or two, which is not traced.
A commit also took 0.68 packets, against 0.41 before [the beat](beat.md) had gaps. On set A, 18 + 30 carried 400,000 for 10 s without sealing, with 0.15 packets, a p99 of 531 ms and no failure. So that layout may suit gateways better.

**Doubling carries 1.91 times as much:** 107,421 a second became 205,300, or 135,053 became 249,413 at any wait. `machine spread` took 25 s and `grow` 29 s, with no load, and the second run used new accounts. Both runs failed payments once they were past full.

**A million terminals failed no clean payment** in 30 s, on 60 servers and 32 load machines. The worst p99 was 169 ms, beside a floor of 108.

## What we guessed wrong

- That fewer packets would be quicker ones. On 48 servers, a beat of about 10 ms in place of 1 cut the floor's p50 by under 5 ms, and each step above 2 ms added more than it saved.
- That gathering leaders would help. On 4 cores it made their machines the bottleneck.
- That eight doors failed on one machine because they were slow. They had 160,000 files for 500,000 connections, and `bench` now says so at once.
