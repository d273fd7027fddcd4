# Wake-ups, batching and packets

**Problem.** The baseline spent 3.5 cores on 400 payments a second, and collapsed under 20,000 on 32 cores. We suspected a spinning loop. There was none: a system-wide profile had 23% of the servers'
time in the kernel's task switch and 14% in Go's monitor thread. Sleeping and waking is the cost, not payments.

Figures marked *one machine* are `peak.yaml` at 40,000 payments/s with 50,000 terminals, 48 servers and the load on one 32-core virtual machine, 8 s each, one run each. Its host was sometimes busy, so differences under a tenth mean little.
Figures marked *48 machines* are in `docs/results/machines.jsonl`.

## Fewer threads woken

- A packet is written by the goroutine that has it, without blocking, instead of being handed to a writer.
- Socket calls bypass the scheduler (`internal/server/netpoll`). Go wakes its monitor thread for any call that might block, and these cannot.
- A busy leader is not woken by calls or link messages that it could not log before its next entry is due anyway.
- No packet is sent just to announce a commit index, and reads ride on entries.

That left `fdatasync`, which must go through the scheduler. During each one the monitor thread polls every 20 µs, and it made 38% of all context switches. Asynchronous I/O would avoid it, at the price of Linux-only
code under the one call that durability rests on; we did not build it. Letting timers fire up to 1 ms late took the monitor from 10% of the time to 1%. A local cluster does that when it has more servers than cores, and keeps each to one thread (`server --crowded`).
A fixed single thread was a mistake: a coordinator with 300,000 deadlines due shared it with Pebble. A crowded server now takes another while it keeps the first busy.

| One machine | Server µs a commit | p50 / p99 ms |
|---|---|---|
| Two threads a server (gRPC to terminals) | 974, and it fell behind | 4,408 / 7,286 |
| One thread | 609 | 379 / 999 |
| One thread, frames to terminals, shared packets, batch interval 8 ms | 470 | 69 / 226 |
| The same with lazy timers | 410 | 51 / 139 |

On machines of their own, one or two threads were worse than four: a few slow machines then could not keep up, and the p99 was seconds. `SCHED_BATCH` made no clear difference.

## The batch interval

A leader may log four entries at once, so a lone payment waits for nothing. Beyond that it logs one in each batch interval, or less often if rounds are taking longer, since more entries would then only queue for the disk or the processor.

| 48 machines | p50 / p99 ms | Server cores |
|---|---|---|
| 1 ms | 25.0 / 44, 25.6 / 48 | 23.1, 23.5 |
| **2 ms** | 23.9 / 46, 26.1 / 47 | 21.4, 22.8 |
| 4 ms | 28.4 / 50, 29.1 / 51 | 19.4, 20.1 |

## Doors straight to leaders, or in the links' packets

32 doors and 16 leaders make 512 paths, each with too few calls to batch. With `share_packets`, a door reaches other shards through its own leader, in packets that Raft and the links send anyway.

| | Direct: p50 / p99 ms, cost | Shared |
|---|---|---|
| 48 machines | 23.9 / 46, 21.4 cores; 26.1 / 47, 22.8 | 33 / 52, 21.5; 35 / 78, 21.7 |
| One machine | 34 / 110, 500 µs | 58 / 152, 461 µs |
| 48 machines of 8 cores, `gateways.yaml` at 400,000/s | 49 / 93, 58 cores | 46 / 79, 45 cores |
| One machine, `gateways.yaml` at 80,000/s, batch interval 8 ms | 78 / 225, 282 µs | 63 / 170, 236 µs |

We expected it to save a third of the processor time and on `peak.yaml` it saves under a tenth: the terminals' own packets, which it cannot touch, are more of the cost than we had counted. Direct is all that remains, since [machines](machines.md) thicken the paths. Until then shared was a setting, because
it won on both counts when the traffic was heavy and came through gateways.

Keeping terminals off leaders gained about 2 ms of p50 on 48 machines (23.9 and 26.1 against 25.8 and 27.7). A door's welcome names the leaders, and a listening Go client moves off one when it first connects.
The load generator does the same with `--followers`.

## What remains

On one machine a third of the servers' time is the kernel's TCP and epoll, and a tenth is syncs. On separate virtual machines the tail follows the hosts: on one cluster, where machines lost up to 60% of their time to other tenants,
the p99 was 84 ms at a twentieth of the load.

The next step was to [read at a poll interval](poll-interval.md), which replaced the rationed threads and lazy timers above. The brief stalls of a long run have [an entry of their own](stalls.md).

## Gateways that route by shard

A gateway that sends each proposal and vote straight to its shard's leader saves the hop from door to leader (`8bf3f91`, since removed). But it then has sixteen thin batches for one, and leaders do the doors' work.
`gateways.yaml --rate 50000 --accounts 2000000 --followers --parts 16` on one slow machine, in turn, twice:

| | Servers' µs a commit | The load's | p50, ms | p99, ms |
|---|---|---|---|---|
| **Through one door** | 438, 432 | 84, 85 | 62, 57 | 171, 169 |
| Straight to leaders | 417, 401 | 109, 119 | 204, 114 | 908, 399 |

The servers saved 6%, and the gateways paid all of that. The machine was nearly full, so the load ran late, and the waits doubled. Gateways would also have to follow elections, and their votes would lose their passes.
