# Taking work off a busy leader's goroutine

**Built, and not in the product.** It is commit `64782fdc`. Its gain is not firmly shown, and nobody else has tried to break it.

## The problem

On 48 machines the fee account's leader worked for 68% of the time at 300,000 payments a second, while its server used a third of its cores. So work that another goroutine can do is worth moving, even at a small cost.

`gateways.yaml` on two shards at 75,000 a second gives each leader about that load, and more. These are seconds of its goroutine in 10 s, at 4e4cdc17 on an idle EPYC, over both leaders of three runs:

| | s |
|---|---|
| Applying | 3.5 to 3.8 |
| Receiving calls and acknowledgements | 1.5 to 1.8 |
| Answering and inviting | 1.3 to 1.7 |
| Encrypting and sending packets | 0.6 to 0.8 |
| Proposing | 0.3 to 0.5 |
| Gathering checkpoints | 0.1 to 0.2 |
| All | 8.3 to 8.7 |

With 12 servers on four crowded cores, sending was a fifth of it. It grows with the number of machines. Nothing else in the profile both has over 3% and can be done apart from the shard's memory.

## Handing packets off

A replica that has lately worked for over half of the time leaves the encryption and the system calls to one other goroutine of its server. It does not if the process has under three threads, or already takes 70% of them.
Anyone may still flush a connection that waits for that goroutine, so pings never do. A replica with time to spare sends as before, since waking a thread costs more than a write.

`go -C compare run . shard -systems tollgate -kinds vote -rounds 1 -history=false -warmup 8s -duration 15s` ran twice at once, on six cores each of the idle machine, three times. Both had the trial, a20aa518, and only one turned it on.

| | Off | On |
|---|---|---|
| Thousands a second | 66.3, 70.5, 71.6 | 68.3, 74.6, 76.5 |
| Servers' µs a payment | 52.1, 50.2, 49.9 | 51.7, 50.5, 50.2 |
| p99, ms | 256, 157, 163 | 245, 157, 145 |

**So a full shard makes 3 to 7% more, for up to 1% more time.** With the same code on both sets of cores, the second had made -3, -4 and +1%.

Beside them ran `tollgate bench workloads/gateways.yaml --shards 2 --doors 2 --rate 75000 --accounts 1000000 --window 4s --pace 4ms --warmup 9s --duration 10s`, on 20 cores. The trial also has [the cheaper uploads](sealing-costs.md).
Its first run, in which the host withheld about six cores, was cut off before it gave figures. The other five had no violation.

| | 4e4cdc17 | The trial, on |
|---|---|---|
| A leader's goroutine, s in 10 | 8.3 to 8.7 | 8.1 to 8.4 |
| Of that, sending | 0.6 to 0.8 | 0.1 to 0.2 |
| p50, ms | 140, 113, 90 | 105, 89 |
| p99, ms | 332, 252, 192 | 214, 189 |
| Clean payments that failed | 145, 4, 0 | 2, 2 |
| Servers' µs a commit | 139, 131, 131 | 132, 133 |

The waits are within the noise, and the cheaper uploads do not show in a commit's cost. **It has not been timed on separate machines,** where we expect more.
What was kept differs from the trial in that a connection waits in the queue only once, and in the rule about three threads.

**Where no core is spare it may cost.** With three servers and their load on four crowded cores, the code before made 60, 62 and 56 thousand a second, and this with the next change 61, 57 and 48, in turn.
The load's own time a payment rose nearly as much, so most of that was the machine. Divided by it, the servers took -2, +5 and +3%.

## Finding an unsaved outcome

The cache of settled payments keeps 512 KB of records for each 256 ms of ids, which is about 25,000 payments a second. One read of a payment beyond that made the replica index every unsaved outcome, in a map.
`gateways.yaml` reads one payment in twenty, so a busy leader indexed nearly all. That was 2.5% of its goroutine, in one profile of one shard at 24,000 a second.

The cache's entry now has the count of outcomes that had been put by then. That gives the row's place, or shows that it has been saved. It was not timed by itself, but in the profiles below, finding settled payments fell from 120 to 170 ms in 8 s to at most 90.

## Both together

Three runs each in turn, on the idle machine: `compare shard` as above on four cores and on six, for 12 s, beside the same gateways at 80,000 a second for 8 s, with a window of 3 s. No run of the gateways had a violation or a failed clean payment.

| | 5e40b499 | 7080a523 |
|---|---|---|
| Seconds of all cores' time that the host withheld | 49, 8, 1 | 26, 1, 25 |
| Four cores: thousands a second | 48.9, 58.2, 65.5 | 56.0, 65.6, 53.1 |
| Servers' µs for each | 57.0, 48.3, 45.8 | 48.5, 44.8, 52.9 |
| Six cores: thousands a second | 65.6, 74.4, 81.9 | 75.3, 88.2, 72.0 |
| Servers' µs for each | 56.7, 48.9, 45.6 | 49.7, 44.0, 52.1 |
| Gateways: p99, ms | 328, 146, 146 | 158, 137, 192 |
| Servers' µs a commit | 131, 124, 120 | 127, 124, 131 |
| A leader's goroutine, s in 8 | 6.8 to 7.2 | 6.7 to 7.0 |

The host set these figures more than the code did, and their medians show no gain. The two runs that it left alone agree with the trial: 8% more on six cores, and the same on four, where none is spare.

## Pauses

A server logs each pause of over 100 ms. None of the twelve runs of `gateways.yaml` on the idle machine logged any, so there was nothing to trace. They had 500,000 accounts for each shard, and lasted under 20 s.

## Wrong guesses

- [An earlier try](fixed-records.md#what-was-kept) sent only batches of 32 KB or more on another goroutine, and gained nothing. We guess that a leader's time goes on its many smaller writes, and that a new goroutine for each cost what it saved.
- That history was much of this goroutine's work. Encoding rows and gathering checkpoints are under a tenth.

## On separate machines

[Two runs on starved hosts](where-the-time-goes.md#after-valves-and-recalls) had as many timely commits as those without it, or 4% more. They also had better floors, so they show nothing.
