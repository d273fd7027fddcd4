# Where the time goes

## The question for separate machines

On one machine, 48 servers and their load fill the processors, so every wait there is partly a wait for a core.
With a machine for each server, is a payment's wait made of work, of trips, or of a few slow machines? And what gives way first as the load rises?

## The method

48 servers had a virtual machine of 4 cores each. The load came from 16 machines of 6, and one more collected and checked the records. History was sealed with a window of 10 s.
Each run had a fresh cluster. [The runs](../docs/results/runs.md#machines-time) had no violation, and no fault was made.

- **The limit** is [the floor](../workloads/README.md#the-floor): probes that make a payment's 16 trips and a plain majority's three syncs, on the same machines at the same time, and do nothing else.
- **A payment's stages** are those that `tollgate bench` traces. **A machine's** are the means of its `stage_seconds` over the timed part.
- **A machine's time** is from `/proc/stat`, read each second. The server's share is divided by CPU profiles of 12 servers over 10 s.

## At 1c8e9ab2

**The hosts were starved.** They withheld over a fifth of the time of 13 to 17 servers, and the floor's p99 was over 100 ms. So these runs give no main number. They show how the system bears bad hosts.
The second column is `peak.yaml` for 20 s. A second such run, for the profiles, had a p50 of 204 ms over a floor of 50, and failed 6,315 payments. The third is `gateways.yaml` for 15 s.

| | The peak: 40,000 a second, 250,000 terminals | Gateways: 200,000 a second |
|---|---|---|
| **The typical wait, and its limit** | 115 ms, and 45: 2.6 times | 305 ms, and 42: 7.3 times |
| **The slowest 1%, and its limit** | 13.6 s, and 136 ms. In the first 5 s, 223 to 333 ms | Never, and 115 ms |
| Clean payments that failed | 7,049 of 769,390 | 53,091 of 2,746,101 |
| **Stages, in ms: typical (its limit); slowest 1% of those traced** | | |
| Terminal to door and back | 10.9 (7.4); 4,670 | 39.1 (6.5); 8,702 |
| Door to leader and back | 9.9 (6.2); 14 | 13.3 (4.7); 12 |
| The leader's queue, twice | 6.9 (0); 6 | 19.4 (0); 68 |
| The proposal's entry | 20.4 (6.3); 21 | 27.2 (5.4); 58 |
| Invitation and vote, less thinking | 16.0 (9.0); 4,121 | 19.8 (9.6); 17 |
| The vote's entry | 15.7 (4.5); 16 | 19.8 (4.0); 40 |
| Other shards log the decision | 32.7 (11.6); 30 | 141.6 (12.1); 72 |
| **Machines' means, in ms: half of them; 90%; the last** | | |
| Door to leader and back, by door | 9.3; 16.8; 29.6 | 14.8; 17.7; 31.3 |
| The leader's queue, by leader | 3.6; 4.9; 4.9 | 8.7; 293; 431 |
| An entry | 21.7; 31.7; 37.5 | 19.3; 196; 693 |
| Waiting for other shards | 33.0; 37.0; 38.4 | 316; 332; 333 |
| **A server's machine, in % of its cores: half of them; 90%** | | |
| The server itself | 16; 20 | 21; 27 |
| Of that: computing, sockets and TLS, waking, disk | 55, 34, 6 and 4% | 72, 19, 4 and 6% |
| The virtual network's tunnel | 11; 13 | 8; 10 |
| The rest of the kernel's work | About 16 | About 12 |
| Waiting for the disk, with nothing to run | 3; 5 | 3; 5 |
| Idle: waiting for packets or the beat | 40; 48 | 40; 55 |
| Withheld by the host | 13; 57 | 13; 44 |
| **Why the last were last** | Their line stayed full: two load machines resent 15% of their segments, against 0.1% | They waited for the fee account's shard, which had more work |

The rest of the kernel's work is the medians of user, system and interrupt time, less those of the server and the tunnel.

### What that says

1. **The machines mostly waited, so change how they coordinate.** Of the 70 ms by which the typical payment passed its limit, 46 were in its three entries. An entry waits for a follower and then for witnesses, so it is as slow as the slowest of those that it needs.
   The best shard's took 11 ms and the worst's 37, and that did not follow the leader's own host. The leader's queue took 7 ms while processors were idle.
2. **The tail at the peak is [one line](bugs/full-shared-line-stays-full.md).** It collapsed in both runs. A healthy load machine sent 45,000 segments a second, for about 1,250 payments that its terminals proposed. After a stall it sent 75,000 to 95,000, and went on doing so.
3. **A door is as slow as its host.** The mean of its stage followed the time that its host withheld, with a correlation of 0.91.
4. **Under gateways one shard sets every wait.** The fee account's leader paused for 107 to 307 ms at least ten times in five seconds, and its entries took 693 ms. Every other leader then waited 300 ms for it, and payments queued for seconds in the gateways, while the servers were 40% idle.
   Its server used a third of its four cores, which fits one full goroutine. It was not among those profiled.

### What we guessed wrong

That 200,000 a second would be a safe first step, since other hosts had carried 391,000. The higher steps were not run.

## After offers, blocks of credits and the line's new rules

The question for separate machines: those three changes were each timed on one machine. Do they shorten an entry, lift the fee account's cap, and end the collapse, where trips and hosts are real?

These are of `4e5051a7`, which also has [rounds made together](beat.md), on another set of machines. Their floor's p99 was 66 to 98 ms. They were better hosts than the first set, so compare only with the third release, which ran on them in turns.

| In the order of running | p50, ms; its limit | p99 in the worst 10 s; the limit's p99 | Clean payments that failed | µs a commit |
|---|---|---|---|---|
| The peak | 62, 61, 64; 39, 33, 37 | 137, 131, 141; 90, 70, 80 | 0, 0, 0 | 932, 943, 947 |
| The third release | 79, 66, 89; 32, 29, 38 | Never, 117, never; 70, 66, 98 | 10,027, 0, 65,650 | 860, 846, 957 |
| Gateways at 300,000, one run | 134; 33 | 509; 89 | 1 | 159 |
| The third release, one run | 663; 29 | Never; 73 | 317,636 | 186 |
| Gateways at 400,000, one run | 431; 31 | Never; 73 | 423,447 | 148 |

**The peak is now 1.6 to 1.8 times its limit at the p50,** against 2.3 to 2.4. No run of it collapsed, though none is known to have met a stall of its line. **Its slowest 1% is no better than the third release's one sound run, and a commit costs a tenth more.**

This is the first run of the peak, and the first of gateways.

| | The peak | Gateways: 300,000 a second |
|---|---|---|
| **The typical wait, and its limit** | 62 ms, and 39: 1.6 times | 134 ms, and 33: 4 times |
| **The slowest 1%, and its limit** | 131 ms, and 90: 1.5 times | 471 ms, and 89: 5.3 times |
| **Stages, in ms: typical (its limit); slowest 1%** | | |
| Terminal to door and back | 5.6 (5.8); 14 | 10.5 (3.8); 17 |
| Door to leader and back | 5.6 (4.2); 14 | 10.9 (4.2); 19 |
| The leader's queue, twice | 2.2 (0); 4 | 10.9 (0); 28 |
| The proposal's entry | 9.8 (4.9); 18 | 17.5 (5.0); 93 |
| Invitation and vote, less thinking | 9.3 (8.6); 24 | 17.8 (6.1); 28 |
| The vote's entry | 8.3 (4.8); 16 | 16.3 (3.8); 79 |
| Other shards log the decision | 19.1 (10.8); 30 | 44.0 (10.4); 182 |
| **Machines' means, in ms: half of them; 90%; the last** | | |
| Door to leader and back, by door | 6.3; 9.0; 10.9 | 10.5; 14.7; 29.6 |
| The leader's queue, by leader | 1.2; 1.6; 1.7 | 6.1; 9.0; 13.7 |
| An entry | 10.8; 13.9; 14.2 | 17.2; 42.4; 69.3 |
| Waiting for other shards | 20.6; 22.2; 22.6 | 58.2; 59.0; 61.7 |
| **A server's machine, in % of its cores: half of them; 90%** | | |
| The server itself | 19; 23 | 25; 30 |
| Of that: computing, sockets and TLS, waking, disk | 53, 32, 8 and 7%, in the second run | 70, 17, 5 and 8% |
| The virtual network's tunnel | 13; 14 | 11; 12 |
| The rest of the kernel's work | About 24 | About 16 |
| Waiting for the disk, with nothing to run | 6; 7 | 3; 4 |
| Idle: waiting for packets or the beat | 35; 39 | 38; 47 |
| Withheld by the host | 2; 13 | 3; 27 |
| **Why the last were last** | Every trip was slower, as the limit's were | Two shards' entries took 42 and 69 ms, on hosts that were not starved. One has the fee account |

### What stands in the way

1. **At the peak, the limit itself.** Bare trips have a p99 of 66 to 98 ms on these machines, so 50 ms needs fewer than 16 of them. Of the 22 ms above the limit, 17 are still in the three entries.
2. **Packets.** A commit now takes 8.3 between servers, against 6.7, and the kernel and the tunnel take twice the server's own time.
3. **Under gateways, one goroutine.** At 300,000 a second the fee account's leader worked for 68% of a profile's 10 s, and its followers for 30%. At 400,000 its entries took 289 ms and its queue 694, and every other leader waited 207 ms for it.
   Blocks made credits cheap, so the next step is that shard's own payments: [history, and fixed records](fixed-records.md).
4. **Past that cap, payments fail instead of being refused,** while the servers are 40% idle. [The valves](valves.md) were built for that afterwards.

## After valves and recalls

The question for separate machines: past the fee account's cap, do valves refuse payments in time, and what goodput does that cost? On one machine every shard is short of processors at once, so it cannot show one full shard among idle ones.
And does [handing a leader's packets off](handing-off.md) lift that cap, where its server has cores to spare?

**The hosts were starved again.** They withheld over a fifth of the time of 12 to 22 servers, and the floor's p99 was 97 to 240 ms. So these runs give no main number, and we only compared three commits in turns: `70f7f144` has no valves, `ac6e8bf7` has them, and `64782fd` also hands packets off.

| In the order of running | p50, ms; its limit | p99 in the worst 10 s; the limit's p99 | Timely commits a second | Clean payments that failed |
|---|---|---|---|---|
| The peak, `ac6e8bf7` | 107; 49 | 383; 180 | 39,704 | 0 |
| `70f7f144` | 91; 46 | 279; 162 | 39,639 | 0 |
| `ac6e8bf7` | 102; 47 | 909; 156 | 39,557 | 195 |
| Gateways at 300,000, `ac6e8bf7` | 213; 42 | Never; 167 | 247,712 | 71,074 |
| `70f7f144` | 245; 46 | Never; 240 | 210,018 | 867,060 |
| `64782fd` | 191; 39 | Never; 117 | 249,031 | 85,574 |
| `ac6e8bf7` | 151; 38 | 6,073; 160 | 279,505 | 694 |
| `70f7f144` | 198; 46 | Never; 175 | 259,721 | 85,249 |
| `64782fd` | 122; 34 | 528; 97 | 289,835 | 0 |

With valves far fewer payments failed in both pairs, but each of those runs also had a better floor than its partner. The same confounds the hand-off. **At the peak the new code was the slower in both its runs, and once failed 195 payments.**
That run's slowest 1% were slow between terminals and doors, and its servers logged 77 takeovers of a silent server's terminals. Whether recalls or resting followers had a part is not traced.

This is the first run of the peak, and the second of gateways at `ac6e8bf7`. Processors were not profiled, and stages were not read for each machine.

| | The peak | Gateways: 300,000 a second |
|---|---|---|
| **The typical wait, and its limit** | 107 ms, and 49: 2.2 times | 151 ms, and 38: 4 times |
| **The slowest 1%, and its limit** | 340 ms, and 180: 1.9 times | 5.2 s, and 160 ms |
| **Stages, in ms: typical (its limit); slowest 1%** | | |
| Terminal to door and back | 14.1 (6.5); 65 | 16.1 (5.4); 5,039 |
| Door to leader and back | 9.7 (6.3); 33 | 12.0 (5.3); 17 |
| The leader's queue, twice | 2.7 (0); 9 | 12.2 (0); 25 |
| The proposal's entry | 17.9 (7.9); 39 | 20.1 (6.0); 46 |
| Invitation and vote, less thinking | 17.6 (8.3); 100 | 22.0 (6.2); 20 |
| The vote's entry | 13.3 (5.5); 35 | 18.0 (3.9); 33 |
| Other shards log the decision | 29.5 (14.9); 52 | 43.9 (11.4); 35 |
| **A server's machine, in % of its cores: half of them; 90%; the last** | | |
| The server itself | 18; 22; 23 | 22; 28; 32 |
| All its work, with the kernel's and the tunnel's | 46; 53; 55 | 45; 56; 63 |
| Waiting for the disk, with nothing to run | 5; 6; 7 | 3; 4; 5 |
| Idle | 32; 49; 57 | 37; 50; 73 |
| Withheld by the host | 17; 39; 62 | 10; 42; 55 |
| **Why the last were last** | Trips to and from terminals, whose hosts withheld up to 46% | They waited before their door took them up. Inside the cluster they were hardly slower than the rest |

Of the 58 ms above the limit at the peak, 32 are still in the three entries. So what stands in the way is as above, but for its last point, which valves have narrowed.

## On the final servers

The question for separate machines: was the slower peak above the hosts' doing, or the code's? One machine shows no such loss, but it has no stalls of single hosts.
And what do a leader's and a site's loss of power now cost at the peak?

**The hosts were starved a third time,** so these runs give no main number. They withheld over a fifth of the time of 10 to 28 servers. `e468ec92` lacks only a few fixes of rejoining, moves and slow voters.
A first run of it was cut off while it read the final state, since we had allowed too little time, and so was the run after it.

| The peak, three times in turns | p50, ms; its limit | p99 in the worst 10 s; the limit's p99 | Clean payments that failed | µs a commit |
|---|---|---|---|---|
| `e468ec92` | 85, 81, 98; 49, 41, 44 | 276, never, 286; 157, 157, 146 | 0, 24,075, 0 | 884, 928, 889 |
| `70f7f144`, before valves and recalls | 66, 95, 137; 33, 42, 49 | 237, 1,547, never; 114, 146, 173 | 0, 2, 63,638 | 886, 870, 944 |
| The third release | 100, 244, 282; 38, 61, 70 | 403, never, never; 152, 269, 289 | 0, 105,467, 120,649 | 730, 905, 987 |

**The slower peak did not come back.** The p50 was 1.7 to 2.2 times its limit, against 2.0 to 2.8 for `70f7f144`, and 2.6 to 4.0 for the third release.
**But every commit collapsed at least once.** In the new code's run, 1 to 4% of payments failed in every second, and the slowest had waited between terminals and doors. One load machine had lost half its time to its host, which fits [a line that stays full](bugs/full-shared-line-stays-full.md). Its resends were not counted.
Where neither collapsed, a commit cost a fifth more than in the third release, with 7.4 packets against 5.0.

This is the first run.

| | The peak |
|---|---|
| **The typical wait, and its limit** | 85 ms, and 49: 1.7 times |
| **The slowest 1%, and its limit** | 244 ms, and 157: 1.6 times |
| **Stages, in ms: typical (its limit); slowest 1%** | |
| Terminal to door and back | 10.2 (9.3); 49 |
| Door to leader and back | 7.1 (5.4); 32 |
| The leader's queue, twice | 2.7 (0); 6 |
| The proposal's entry | 13.6 (6.6); 25 |
| Invitation and vote, less thinking | 13.3 (10.2); 70 |
| The vote's entry | 11.0 (5.2); 26 |
| Other shards log the decision | 24.9 (12.3); 41 |
| **A server's machine, in % of its cores: half of them; 90%; the last** | |
| The server itself | 19; 22; 23 |
| All its work, with the kernel's and the tunnel's | 48; 55; 58 |
| Waiting for the disk, with nothing to run | 6; 7; 8 |
| Idle | 32; 40; 53 |
| Withheld by the host | 16; 38; 70 |
| **Why the last were last** | Trips to and from terminals, whose hosts withheld up to 42% |

Of the 36 ms above the limit, 25 are in the three entries, as before.

### Faults at the peak: no figure

In two runs of 70 s, shard 0's leader lost power, and later a site was cut off. The first never reported: we had left the cut in place, and `bench` needs a healed cluster to finish.
In the second, a twentieth of the payments failed from the first second, before any fault, so it cannot show what a fault costs. None was left unresolved.

**That run's check reported three violations,** each a commit that seemed to be heard 1 to 3 ms before a yes was sent from another machine, after allowing 100 ms for their clocks. `bench` had measured those clocks 111 ms apart, and had said that this could happen.
Each yes was really sent, to the right digest. We take them for the clocks' error, but the history was not kept, so it was not checked again with a wider bound.
