# Reading at a poll interval

**Problem.** After [batching](wake-ups.md), a server on its own machine still spent 45 to 50% of its time going to sleep and waking up, and 7% applying payments. `perf stat` counted 14,000 context switches a second.
With a goroutine for each connection, one packet wakes the thread that polls, then another to look for more work, and each `fdatasync` wakes Go's monitor, which then polls every 20 µs.

**Chosen** (`e518b03`, `internal/server/netpoll`). One goroutine reads every server's and every framed terminal's connection, from epoll sets of its own.

- When it is quiet it reads a packet at once. When it is busy it reads at its steps of [the beat](beat.md), at first four times in each batch interval, and sleeps between. The shard's other replicas wake it at any time, since every answer waits for them.
- It and the replica's goroutine each keep a processor while they sleep, in a system call that the scheduler does not see. So a wake-up wakes one thread. The runtime's signal ends the sleep when a collection needs it to.
- A framed session has no goroutine. One that must wait, for its rate or for a reader that does not read, borrows one until it may be read again.
- Terminals get a slice of each pass, after the servers. A crowd of them cannot keep a heartbeat waiting.

| 48 VMs of 4 cores, `peak.yaml` at full size | Switches a second | µs a commit | p50 / p99 ms |
|---|---|---|---|
| A goroutine for each connection, 4 minutes | 14,000 | 637 | 20.5 / 46 |
| **Four polls in a batch interval**, 40 s and 4 minutes | 5,000 to 6,000 | 484, 489 | 22.1 / 41, 21.7 / 45 |
| Two polls in a batch interval, 40 s | | 469 | 23.8 / 44 |

These ran on the same machines, one after another. The later rows also carry [standbys](standby.md). Polling costs about 1.5 ms of the median, and saves a quarter of the processor time.

The price is Linux-only code, with a plain version for other systems that is compiled and not run, and a door that can use only one core for frames.
We did not try a raw `fdatasync`: a stalled disk would then stop every collection, and the door with it.

## It made one machine worse, at first

With 48 servers and the load on 32 cores, three runs each in turn: 468, 487 and 481 µs a commit became 516, 513 and 520, and the p99 rose from 92-223 ms to 151-384.
There each server had had one thread and lazy timers, which batched by accident. Exact timers made more rounds, the machine filled, and the generator ran late.

So a crowded local cluster now has a batch interval of 7.5 ms instead of 4.5. One run of 8 s each, with 50,000 terminals; the first six had a busy host:

| Batch interval, polls | Other | p50 / p99 ms | µs a commit |
|---|---|---|---|
| 4.5 ms, 4 | | 61 / 234 | 480 |
| **8 ms, 4** | | 40 / 92 | 431 |
| 8 ms, 4 | servers at nice 5 | 71 / 172 | 416 |
| 8 ms, 4 | each process kept to one core | 41 / 122 | 371 |
| 8 ms, 4 | kept to four cores | 39 / 89 | 416 |
| 8 ms, 2 | | 40 / 73 | 401 |
| 8 ms, 4 | `SCHED_BATCH` | 35 / 69 | 411 |
| 6 ms, 2 | `SCHED_BATCH` | 32 / 63 | 418 |
| 12 ms, 4 | | 49 / 90 | 359 |
| 8 ms, 2 | kept to two cores, `SCHED_BATCH` | 40 / 87 | 346 |
| 8 ms, 4 | shared packets | 48 / 80 | 342 |
| 6 ms, 2 | kept to one core | 37 / 100 | 376 |

The batch interval is most of it, so we kept only that. Rationing threads (`server --crowded`) and lazy timers went with `e518b03`.
With `gateways.yaml` at 100,000 a second, six such settings gave a p99 of 151 to 200 ms, and 150 to 201 µs a commit.

## What is left is flat

At 150,000 payments a second on 48 VMs: applying entries 33%, sockets and TLS 15%, Pebble 11%, the doors' own work 10%, syncs 5%, sleeping 3%. The largest single cost is a map's cache miss, at 6%.
One replica's work for a payment takes 10 µs in a loop by itself, about 16 on those machines, and 26 on a full one.

`69c6c2b` went after that. Followers apply a tick's entries together, history is indexed only when it is read, and Pebble compacts less eagerly. These were not timed one by one, so we claim nothing for them.
A follower's batch was 256 KB at first, but it acknowledges nothing meanwhile and both reach the bound at the same entry. It is now 32 KB.

gRPC between servers brings back the goroutines that this change removed. It [doubled the processor time](peer-transport.md).
