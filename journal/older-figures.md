# Figures of older code

[docs/performance.md](../docs/performance.md) has what was measured on the newest code, and the main runs on separate machines. These rows were not run again. Each names its commit, and that page explains the terms.

## On separate machines

<!-- table older-machines -->

| Setting | Target | Measured | Verdict | Runs |
|---|---|---|---|---|
| The same for the door with most terminals | None | The p99.9 was 195 ms, and no payment failed. | | [1 run](../docs/results/runs.md#faults-door-power) at `b4823e6` |
| The third release, at that rate | None | 246,706 a second committed. The p50 was 663 ms, and 317,636 clean payments failed. | | [1 run](../docs/results/runs.md#machines-control) at `71c5893` |
| `gateways.yaml` at 400,000 | None | 345,157 a second committed. The p50 was 431 ms, and 423,447 clean payments failed. | | [1 run](../docs/results/runs.md#machines-gateways) at `4e5051a` |
| Six full machines with four shards, [doubled](../docs/growth.md) | 1.7 times the rate, with a p99 of 250 ms | From 107,421 a second to 205,300. | Met: a ratio of 1.91 | [1 run](../docs/results/runs.md#machines-growth) at `b4823e6` |
| `peak.yaml` with 1,000,000 terminals, no standbys and 100 million accounts, on 60 servers, for 30 s | No clean payment fails | The p50 was 58 ms, and the p99 in the worst 10 s 169 ms. A commit took 787 µs, and no clean payment failed. The largest server took 1,319 MiB. | Met | [1 run](../docs/results/runs.md#machines-million) at `b4823e6` |
| A quarter of `peak.yaml`, for 30 minutes | Memory and waits stay level, at full size | The p99 was 53 ms, or 128 ms in the worst 10 s. The largest server took 712 MiB. | Not run at full size | [1 run](../docs/results/runs.md#machines-long) at `53aa2aa` |

<!-- end -->

**At 400,000 a second, gateways overload the fee account's shard,** and payments timed out in that run. It was before [valves](../internal/node/admission/README.md#at-the-leader-a-valve-for-each-shard), which have been tried only [on starved hosts](where-the-time-goes.md#after-valves-and-recalls).

[The journal](offers.md) has the waits with sites 20 ms apart, on one machine with delayed links.
After every server lost power in [one run](../docs/results/machines-faults-6.json), all shards had leaders in 4 s, but waits were normal only after 25 s, and 17,540 clean payments failed. The load machines were full with handshakes.

![Wait through a failover](../docs/wait-through-failover.svg)

The plot is of [one run](../docs/results/failover.json), in which the server started again 15 s after the fault. The spikes at 4 s and 11 s are not explained.

## More shards

The target is that a shard among 64 carries at least three quarters of what it does among 16. **That is missed by a wide margin.**
The load rose in steps, on servers of 2 cores. The table gives the highest step at which the median second had a p99 under 250 ms.

<!-- table scale -->

| Shards | Payments a second for each shard | Runs |
|---|---|---|
| 4 | 20,023 | [1 run](../docs/results/runs.md#machines-scale) at `7abb553` |
| 16 | 15,005 | [2 runs](../docs/results/runs.md#machines-scale) at `7abb553` |
| 64 | 2,002 | [2 runs](../docs/results/runs.md#machines-scale) at `69c6c2b` and `7abb553` |

<!-- end -->

## On one machine

<!-- table older-one-machine -->

| Setting | Target | Measured | Verdict | Runs |
|---|---|---|---|---|
| `gateways.yaml` on 6 servers, sealing, at 100,000 | None | 98,446 a second, with a p99 of 104 ms. A commit took 182 µs, and no clean payment failed. | | [1 run](../docs/results/runs.md#one-machine-gateways) at `b4823e6` |
| The same, without sealing | None | 96,954 a second, with a p99 of 90 ms. A commit took 164 µs, and no clean payment failed. | | [1 run](../docs/results/runs.md#one-machine-gateways) at `b4823e6` |
| The same, with 64 shards and not 16 | At most 1.5 times the CPU for a commit | 97,629 a second, with a p99 of 426 ms. A commit took 213 µs, and 2 clean payments failed. | Met: a ratio of 1.3 | [1 run](../docs/results/runs.md#one-machine-gateways) at `b4823e6` |
| No load, with 256 shards on 12 servers | At most 2 cores | 2.43 cores. | **Missed** | [1 run](../docs/results/runs.md#one-machine-idle) at `f018f10` |

<!-- end -->

With 20,000 open files for each server, 256 shards did not fit on 6 servers.

![Wait against load](../docs/wait-against-load.svg)

The curves differ in their commits, settings and hosts.

## Under faults

These drills ran at full size, with their default seed. `storm` had 16 cores, and `lock-churn` 8, while other drills used the rest and the same disk. The others ran alone.

<!-- table older-drills -->

| Drill | Target | Measured | Verdict | Runs |
|---|---|---|---|---|
| `flaky` | A p99.9 of at most 400 ms | 60 | Met | [1 run](../docs/results/runs.md#drills-flaky) at `b4823e6` |
| | A p99 of at most 1.5 times that of a quiet spell | 1.01 | Met | |
| | No clean payment fails | 0 | Met | |
| `lost-site` | An outage of at most 400 ms | 164 | Met | [1 run](../docs/results/runs.md#drills-lost-site) at `b4823e6` |
| | No clean payment fails | 0 | Met | |
| `lost-machine` | An outage of at most 400 ms | 97 | Met | [1 run](../docs/results/runs.md#drills-lost-machine) at `b4823e6` |
| | A p99.9 of at most 250 ms, and no clean payment fails | 162 | Met | |
| `slow-disk` | A follower's syncs of 200 ms at most double the p99 | 1.09 | Met | [1 run](../docs/results/runs.md#drills-slow-disk) at `b4823e6` |
| | So do the leader's | 1.05 | Met | |
| `no-majority` | Payments that avoid the shard at most double their p99 | 0.622 | Met | [1 run](../docs/results/runs.md#drills-no-majority) at `b4823e6` |
| `storm` | At three times its capacity, it keeps 0.9 of its best steady rate | 0.819 | **Missed** | [1 run](../docs/results/runs.md#drills-storm) at `42cdc90` |
| | 0.8, if clients ignore every hint | 0.303 | **Missed** | |
| `lock-churn` | Memory grows at most 1.1 times | 1.06 | Met | [1 run](../docs/results/runs.md#drills-lock-churn) at `42cdc90` |
| `grow` | No clean payment fails while the shards double | 0 | Met | [1 run](../docs/results/runs.md#drills-grow) at `b4823e6` |
| `disaster` | A restore loses at most the last 5,000 ms | 758 | Met | [1 run](../docs/results/runs.md#drills-disaster) at `69e3029` |
| | None: the seconds that it takes | 7.08 | | |

<!-- end -->

The run of `storm` is invalid, since its own load ran late.
The ratio of `no-majority` flatters it: the p99 was 98 ms in its quiet spell, and 61 ms in the faults.

## Under attack

[The `hostile` drill](../internal/lab/drill/README.md#hostile) ran in two halves, each with its servers and attackers on 8 cores, beside other drills on one disk. The history had no violation, but **ten members failed honest payments with `commits`, `invite` and `bait`.**
A run here is one attack. The honest p99 was about 12 ms in a quiet spell, and is capped at 5,000 ms, when payments have failed.

<!-- table attacks -->

| Hostile members | No honest payment failed | Their p99 at most doubled | No election | At most 1 GiB a server | Honest p99, ms | Runs |
|---|---|---|---|---|---|---|
| 1 | Met | **Met in 7 of 38** | **Met in 37 of 38** | Met | 15 to 554 | [38 runs](../docs/results/runs.md#attacks) at `42cdc90` |
| 10 | **Met in 35 of 38** | **Missed** | **Met in 33 of 38** | Met | 38 to 5,000 | [38 runs](../docs/results/runs.md#attacks) at `42cdc90` |

<!-- end -->

## Against other systems

The table gives the best rate with a p99 under 50 ms, for simple transfers in which a few payees receive most payments. The target is ten times the better
of etcd and PostgreSQL, both in rate and in CPU. It is met without a vote. With a vote it is missed, but that was measured only on early code and busy hosts.
Such payees suit Tollgate, and etcd ran only on busy hosts. [compare/](../compare/README.md) has the command, and evenly spread payees, where the gap is smaller.

<!-- table peers -->

| Payments | System | Best rate a second | Server CPU for each, µs | Runs |
|---|---|---|---|---|
| Without a vote | Tollgate | 197,403 | 67 to 68 | [2 runs](../docs/results/runs.md#peers) at `b23728b` |
| | PostgreSQL | 4,362 to 5,657 | 1,365 to 1,626 | [2 runs](../docs/results/runs.md#peers) at `b23728b` |
| | etcd | 1,682 to 3,084 | 1,682 to 2,241 | [2 runs](../docs/results/runs.md#peers) at `a00b50b` |
| With a vote of 100 ms | Tollgate | 22,627 | 752 | [1 run](../docs/results/runs.md#peers) at `a00b50b` |
| | PostgreSQL | 4,757 | 1,746 to 1,797 | [2 runs](../docs/results/runs.md#peers) at `a00b50b` |
| | etcd | 2,828 | 2,254 to 2,425 | [2 runs](../docs/results/runs.md#peers) at `a00b50b` |

<!-- end -->

One shard takes more processor time than [TigerBeetle](../compare/README.md#one-shard-and-tigerbeetle) for every kind of payment: 1.3 times as much with a vote, and 2.4 times for a simple transfer. The machine was too crowded to say which is faster.
A queue of 1,000 moved 1.7 times as fast as [ZooKeeper's](../compare/README.md#locks). Both miss their targets. It reaches [about half of what its bare trips and sync allow](handoffs.md#beside-the-bare-chain). The journal also times [the other features](features-and-limits.md).
