# What replication takes above its floor

**Problem.** On 48 machines, an entry took 7.0 ms to replicate where bare trips and a sync took 3.8, and a payment waits for three. A commit also took 7 packets between servers.

**Questions that only separate machines could answer,** written before the runs. The wait there comes from hosts that withhold time from a few of the 48, and from a network whose cost grows with its packets.

1. How much of the wait is the quorum's one more, and how much of that do marks in flight together, or no grace, win back?
2. Do fewer wake-ups in a sync, or fewer steps of the beat, shorten the wait?
3. Should leaders and terminals move more readily, or less?

**Chosen.** A grace of 2 ms before each mark, which grew as [the beat](beat.md) slowed, saved syncs. It has gone, since [every entry now waits for its mark](bugs/witnesses-lag-100-ms.md). **Nothing that keeps the promises shortened the p99.**

## The options

Hosts change more from run to run than any option does. So the options took turns within a run of `peak.yaml`, a second each, in shuffled rounds. Compare rows only within a run.
Each row has 9 or 10 seconds, and its p99 is their median. That varies by 10 ms between rows that hardly differ, and the p50 by about 1. All had the commit "Let an experiment change marks, syncs and steps each second", on `b0874171`.

| Run | Change | p50, ms | p99, ms | µs a commit | Packets | Syncs |
|---|---|---|---|---|---|---|
| 1 | None: a grace of 0.5 ms, and one mark in flight | 38.1 | 78 | 755 | 7.09 | 0.74 |
| | A bare majority, which is unsafe, and the most to be won | 30.3 | 66 | 720 | 6.96 | 0.57 |
| | Eight marks in flight | 38.6 | 81 | 767 | 7.31 | 0.83 |
| | Those, and no grace | 39.0 | 81 | 780 | 7.49 | 0.92 |
| | Those, and syncs hand their processor back first | 38.1 | 78 | 750 | 7.34 | 0.84 |
| | Those, and direct writes that sync themselves | 36.3 | 74 | 775 | 7.37 | 0.83 |
| | Those, and leaders never rest, and read twice as often | 36.4 | 73 | 782 | 7.41 | 0.85 |
| | Those, and calls and answers leave at once | 38.3 | 77 | 776 | 7.34 | 0.83 |
| | Those, and a beat of 3 ms | 39.3 | 74 | 722 | 6.69 | 0.62 |
| | Those, and an entry every 1 ms | 38.4 | 77 | 843 | 8.24 | 1.24 |
| 2 | None | 31.9 | 65 | 723 | 7.19 | 0.76 |
| | **A grace of 3 ms** | 32.0 | 68 | 701 | 6.90 | 0.64 |
| | Both changes to syncs | 33.0 | 71 | 711 | 7.13 | 0.75 |
| | Those, eight marks and no grace | 32.3 | 68 | 734 | 7.60 | 0.96 |
| 3 | None, but the beat has gaps and no steps | 28.6 | 53 | 660 | 7.12 | 0.72 |
| | **A grace of 2 ms**, even for a replica that is late already | 28.8 | 64 | 651 | 6.89 | 0.61 |
| | Machines read every 0.6 ms | 30.0 | 59 | 637 | 7.02 | 0.71 |
| 4 | None, on 21 servers and 27 doors | 32.2 | 68 | 652 | 6.71 | 0.59 |
| | Servers collect no garbage | 31.5 | 63 | 647 | 6.73 | 0.59 |
| 5 | None, with a site lost for 36 of its 60 s. These rows have 15 s | 46.2 | 101 | 651 | 6.26 | 0.54 |
| | Eight marks in flight | 47.9 | 118 | 677 | 6.59 | 0.61 |

The commit "Send a witness each mark without waiting for its last answer" has that design. On one crowded host, with a beat of about 8 ms, a grace of 5 ms in place of 0.5 took the p50 from 63 to 45 ms, in turns of a few seconds. That is why it follows the beat.

**The slowest payments have one slow leader.** In two runs, 35% and 45% of the slowest hundredth had their first payer on the same shard. So in a sixth run, three rules for handing over took turns of 8 s.
Noticing withheld time three times as soon gave a p99 of 54 ms, and ignoring a leader's first 15% gave 57, against 55. The rule stays. That run also failed 947 clean payments, in [a stall of one load machine](layout.md#what-it-came-to).

## The packets

Of about 296,000 a second between servers, 88,000 took answers and invitations to doors, 74,000 took calls to leaders, and 56,000 were links'. Raft had 32,000, the witnesses 23,000, presence 6,000 to 15,000, and pings 7,000.
Raft sends one append and one acknowledgement for each entry and follower, so no commit notice is left to save. A path between a door and a leader carries about 200 messages a second. By arithmetic, holding those for 5 ms would save a quarter of their packets, and add 7 ms to a payment.

## A site that comes back

After 36 s away, its replicas lacked some 15,000 small entries each. Every leader read and sent them in one turn, replicas logged 29 pauses of 100 to 270 ms, one leader was deposed, and that second's p99 was 960 ms.
An append of old entries now has at most eight, so 2,048 are in flight. In one run, after 30 s away, there were three pauses and no election, and the p99 was 640 ms.

## What we guessed wrong

- That an entry waits for the last entry's mark. It does, but marks share a disk with another shard's log, and a sync takes over half of a beat. More marks seem to slow the logs by as much as they save.
- That no grace had cut the p99 from 84 to 73 ms. Those were two runs, and so were mostly the hosts.
