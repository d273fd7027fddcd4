# From 4 shards to 64

**Question.** Does a shard carry as much among 64 as among 16? The target allows a fall of a quarter.

`workloads/scale-*.yaml` give each shard the same accounts and gateways, and raise the load in steps of 6 s. Every server had a VM of 2 cores, with `share_packets` and a batch interval of 10 ms.
The best rate is the highest step whose median second had a p99 under 250 ms.

| Shards | Best a shard | In all | p50 there | µs a commit there | Most committed a shard, at any wait |
|---|---|---|---|---|---|
| 4 | 20,000/s | 80,000/s | 99 ms | 112 | 21,400/s |
| 16 | 15,000/s | 240,000/s | 100 ms | 107 | 17,800/s |
| 64 | 2,000/s | 128,000/s | 86 ms | 293 | 6,900/s |

**It misses, widely.** At 3,000 a shard the p99 was 230 to 470 ms, and from 4,000 doors shed. No run broke a promise.

**What limits it.**

- **Every leader talks to every other, each round.** That is 65 packets out and as many in, whatever the load. A leader sent about 9,000 a second among 64 shards, and these VMs' network took a further 0.3 of a core to carry them.
- **The slowest leader is in everyone's way.** With shared packets a payment crosses four or five leaders. The 192 VMs crowded their hosts: a third of the leaders lost over a tenth of their time to other tenants, and had under a fifth idle.
  The 16-shard runs were on other machines, so part of the fall is the hosts'. We cannot say how much.
- **The fee account's shard comes next.** It takes half of all payments' credits, so its work grows with the cluster. Among 64 its leader was the busiest process, at 0.6 of a core against 0.2 to 0.56, and it took about 220,000 credits a second at the most.
  Even on quiet hosts 64 shards at 11,000 each would ask 350,000 of it. A network of that size should open a fee account on each of several shards.

**Tried.** Shared packets and a longer batch interval, which with [the poll interval](poll-interval.md) took 16 shards from 2,500 a shard to 15,000, though that was also on quieter hosts. Flushing a leader's links once a round and not twice (`7abb553`): no gain that showed through the noise.

**A grid** (`5171502`, since removed) gave a leader 14 neighbours and not 63, at the price of a hop. It could be tried only on one slow machine, with all 192 servers: `scale-64.yaml --share-packets --followers`, with fewer accounts and gateways.

| Offered, and batch interval | Committed a second: without; with | µs a commit | p50, ms |
|---|---|---|---|
| Light, 20 ms | 3,301; 3,277 | 7,678; 7,876 | 123; 191 |
| More than it carries, 10 ms, twice | 14,234 and 12,223; 14,749 and 13,159 | 1,846 and 2,149; 1,801 and 2,004 | over 1,300 |

It added to the wait, and saved too little to show. That is weak evidence for separate machines, where a packet costs more.

**What the trial showed instead** is that 192 servers take 25 cores to do almost nothing. The likely cause is that every server pings every other four times a second, which is 147,000 packets, and no routing of the links touches those.
Followers of different shards need hear from each other only to relay and to watch for standbys. Thinning those pings is the next thing to try.
