# Pinging only the paths that matter

**Built, and not kept.** Its code has been lost.

## The problem

Every server pings every other four times a second. That is 9,000 packets a second among 48, and [147,000 among 192](scale.md). 48 idle servers take over two cores, and the target is one.

## What was built

A path *rests* if neither end needs it. Each header says whether its sender does, and for how long it may now be silent. A machine then sends about 16 such pings a second, however large the cluster.

A machine needs its mates, its witnesses, the next machine in a ring, any path that it has used in the last 3 s, the servers for which it has standbys and, while it has terminals or writes a log, the leaders.
One that finds any other overdue has all its paths woken, and all of theirs. Both sides of a partition have an edge of the ring, so both have judged it within a second. A seeded test holds them to that, and to blaming nobody from the smaller side.

## What it did

48 idle servers shared four cores of a crowded machine, for 8 s, in one run each:

| | TCP segments a second | Cores |
|---|---|---|
| Before | 20,096 | 2.18 |
| With resting paths | 16,512 | 2.34 |

That is no gain in processor time. It was not run on an idle machine. A trace of three of 24 servers showed why so few packets were saved:

- **An idle cluster is not quiet.** Shard 0's leader had messages for 18 or 19 of the 23 others in every 3 s, and sent 200 packets a second. One follower used 8 paths and sent 90, and another used 2 and sent 70, of which pings should be under 50. [A later census](idle-servers.md#the-census) says which messages those are.
- **One late ping wakes everyone.** On crowded cores that happened in about a quarter of the samples.

In a profile of twelve servers, sending took about a fifth of the time and receiving another fifth. The replicas' own work and the scheduler took about a seventh each.

## What we got wrong

We took pings for nearly all of an idle server's packets, and did not count first. They are 70%. The idle replicas' messages and the 40 ticks a second must go too. Resting paths may then be worth their 150 lines, above all among 192 servers.

## Few busy doors

This was not built. At the peak, terminals need 26 doors for their files, so only gateways could be gathered. By arithmetic, the doors that a load needs grow with the shards, and so do links' packets for a commit. So it would not by itself hold 64 shards to 1.5 times the packets of 16.
