# Counting packets and wake-ups

**The problem.** 48 idle servers take 2.4 cores, and the target is one. At the peak on 48 machines a commit takes 8.3 packets between servers, against 6.7 before [offers](offers.md). Nobody had counted which packets those are.

**Chosen:** the boot clock is read without Go's scheduler, and an idle follower leaves its ticks to its leader's heartbeats. Together they take about a quarter off an idle cluster's processor time. **The target of one core is missed, and a commit's packets are as they were.**

## The census

Commit `dc57d0c44` counts each packet by the kinds of message in it. Each column is 5 s of one run on 48 servers, in packets a second. The load is `peak.yaml --rate 10000 --terminals 20000 --accounts 2000000 --apart 1ms`, on 32 cores. Its leaders made no offers, and those 5 s may include its warm-up.

| | Idle | At 10,000 a second |
|---|---|---|
| Pings | 8,173 | 2,297 |
| Bare acknowledgements | 1,116 | 10,420 |
| Reads and marks of witnesses, and their answers | 958 | 12,370 |
| Heartbeats, followers' questions, and their answers | 938 | 832 |
| Readings of clocks | 504 | 532 |
| Appends, and their answers | 12 | 8,734 |
| Calls; replies; invitations | | 19,279; 17,903; 6,643 |
| Links; their acknowledgements | | 11,517; 5,531 |
| Who listens at a door | | 5,175 |
| Whether an operator is revoked | | 4,375 |
| Look-ups of accounts | | 2,105 |
| **All,** with mixed packets | **11,757** | **110,151** |
| Replicas' turns | 2,184 | 33,888 |

- **Shard 0's leader is like any other.** Its 18 or 19 paths fit its two followers, three witnesses and [twelve bystanders](measured-time.md), whose clocks it reads each second. Most of what it sends is pings.
- **Under load, 40% are between doors and leaders, and nearly all of those have one kind of message.** There are 1,536 such paths, and each is too thin to batch. Only fewer doors or a longer beat would change that.
- **Three kinds grow with the square of the machines:** pings, the doors' news for machines that lead nothing, and revocations. The benchmark asks each server for its description each second. If that names a payment, the server first asks every replica about the operator.
  Asking one shard would do for a confirmed revocation. It was left, since that shard may be the one that missed it.

## What an idle server's time is

A profile on four crowded cores, after the first change below, had 21% in Go's scheduler and 9% in its monitor. Sending took 15%, receiving 15%, and the replica's turns 11%. A server made 1,200 calls of epoll a second, and sent 275 packets.
The roofline is those packets at about 30 µs each, which is 0.35 cores. The rest is waking: 40 ticks of the door a second, 45 turns of the replica, and the poller.

## The options

Commit `934533d05` has each behind the variable `TRIAL`. Four clusters of nine idle servers ran side by side on four cores of a crowded machine, twice, for 12 s.

| | Cores | A server's sleeps a second | Kept |
|---|---|---|---|
| Before | 0.32, 0.31 | 886, 916 | |
| The boot clock is read by a raw call | 0.28, 0.25 | 553, 502 | Yes |
| That, and followers rest | 0.24, 0.22 | 510, 503 | Yes |
| That clock, and a waiter that was just woken keeps its thread for a millisecond | 0.27, 0.26 | 562, 525 | No |

The clock was read over a hundred times a second, and each reading could wake the monitor, which then polls every 20 µs. On an idle machine of 32 cores, that change alone took 48 servers from 2.67 cores to 2.00, in one run each.

Three runs of each variant on 48 servers **show nothing, since their host was starved:** each 75 s waited 550 to 1,000 core-seconds for it. The runs under load did not end in their time, so no change here has been timed under load.

| Cores | |
|---|---|
| Before | 2.77, 5.24, 5.22 |
| The raw clock | 3.64, 3.93, 3.06 |
| With resting followers | 2.38, 4.77, 4.33 |
| With the kept thread | 2.24, 3.98, 3.39 |
| With under a third of the pings, which is unsafe | 2.10, 3.53, 3.12 |
| With one thread for each server | 2.17, 2.58, 2.02 |

Each door also looked through every holder's report for each machine, at every tick. It now looks once for the reports that accuse anyone. That took 1% among 48, and grows with the cube of the machines. The change was not timed.

### Resting followers

A follower that has applied its whole log sets no timer until its leader's heartbeat is 25 ms overdue. Its question about the commit index then leaves with its answer to a heartbeat.

**The first version slowed elections.** We had not seen that the lone question was how an idle follower found its leader dead: only a packet with messages must be acknowledged. So a follower now asks as soon as a heartbeat is overdue.
These are the mean and the longest time to a new leader of an idle shard, in ms, over 40 simulated runs each.

| The leader | Before | First version | Now |
|---|---|---|---|
| Loses power, or freezes | 222, 283 | 230, 312 | 181, 249 |
| Is not heard | 221, 283 | 230, 311 | 180, 249 |
| Hears nothing | 173, 273 | 173, 217 | 173, 217 |
| Stops, and its machine says so | 26, 36 | 29, 36 | 29, 36 |
| Hands over | 14, 16 | 14, 15 | 14, 15 |

An idle leader that stalls for about 200 ms is therefore a little more likely to be replaced.

### Fewer endorsements

A follower could leave out the witness that is beside the other follower. Either follower would still reach most witnesses. One client paid 3,000 times in the simulator, with trips of about 0.9 ms and hosts that stall for 4 ms at a time.
Each cell is the p50 / p99 in ms, and all the packets for a payment. The second column has resting followers too.

| A host stalls for | At all three witnesses | At two |
|---|---|---|
| None of its time | 7.2 / 8.5, 20.4 | 7.3 / 8.9, 17.8 |
| A tenth | 7.4 / 14.2, 20.6 | 7.6 / 14.4, 18.1 |
| A quarter | 8.6 / 17.9, 21.7 | 9.3 / 18.5, 19.3 |

It saves an eighth of the packets here, and by arithmetic a twentieth at the peak. But the wait rises by 2 to 8%, so it was not kept.

## What is left

[Resting paths](resting-paths.md) are the only large cut in an idle cluster's packets. A door with terminals must hear the leaders, so among 48 servers at most 44% of the paths could rest, and all of those help to judge a partition.
The door's 40 ticks a second send the acknowledgements by which failures are found. They could stop while nothing is owed or awaited. Neither was built.
