# The load generator

It must drive 40,000 payments/s over 250,000 connections while sharing 32 cores with 48 servers, and far more through gateways.
And it must not flatter the servers. All figures here are single short runs on a shared 32-core machine.

## The plan is a pure function

Load comes from many processes, on machines that should not have to talk. A proposer in one must know how long a voter in
another was told to think. So every payment, vote and think time is drawn from a hash of the seed and the payment's number,
which travels in its key. Every process walks the whole schedule and keeps what its own terminals propose.

- Skipping another's payment costs 53 ns, and drawing a whole one 99 ns (`go test ./internal/lab/workload -bench .`).
- The traffic is the same however many processes share it.
- A record of a payment is only its number and its times.
- The collector draws the schedule again. A payment with no record was still offered, and waits for ever.

The price: a rate cannot be changed while running. It has to be written in the file.

## Clean, without asking the server

The hard part is "meets nobody else's lease". With 2% of payments under a lease, the busiest business account is leased about
eight times a second, so meeting one is common. Each leased payment records when it asked and when its release was answered, and
the collector looks for overlaps.

The obvious window is a payment's whole life. But then the slower the server, the more payments are excused. So the window ends
100 ms after the last vote is due. Slow servers still hold leases for longer, which no rule can undo: at 10,000 payments/s, 1.2% met a
lease when the median wait was 100 ms, and 3.0% when it was 2 s. So the count is printed with every run.

## Sockets of its own

The first version used the Go client, with a goroutine for each payment and vote. It was measured against a server that
said yes to everything (it was not kept, so the table only records why we decided), with one process carrying a sixteenth of `peak.yaml` (15,000 terminals, 50 gateways, 2,500 payments/s), or
50 gateways at 20,000 to 25,000 payments/s.

| Generator's CPU a commit | Peak mix | Gateways |
|---|---|---|
| Go client, 2 threads, gateways batching for 2 ms | 383 µs | 103 µs, and it fell behind at 25,000/s |
| `internal/lab/loadclient`, 2 threads | 277 µs | 48 µs, batching for 5 ms |
| `internal/lab/loadclient`, 1 thread | 191 µs | 34 µs, batching for 5 ms |

At 383 µs the generator would take 15 of the 32 cores. No one thing was to blame: gRPC's reader and writer goroutines took 35%,
the scheduler 15%, and growing the stacks of new goroutines 9%. Each message was also decoded, and encoded again for the history.

`loadclient` writes HTTP/2 frames to the socket from whichever goroutine has something to send, runs votes and retries from one heap of
timers, and puts the wire's own bytes in the history. The server sees an ordinary gRPC stream, and every decision is made by
[the Go client's own core](client.md).

- **What it costs:** `bench` does not exercise the Go client's sockets, goroutines or leases. Drills' own terminals do.
- **A wrong guess:** I expected the peak mix to fall to about 80 µs. It did not, because a terminal sends once in several seconds, so
  everything about its connection is out of the cache, and a write on loopback also pays for delivering the packet. System calls
  are now 35% of the profile, and the rest is spread thin.
- **One thread beats two** at the same p99 send lag (1.6 against 1.5 ms), since a second mostly looks for work. But a process with one
  thread does nothing else while it reconnects, at about 1 ms a terminal. So parts on machines of their own use two.
- **Keeping the scheduler out of system calls** (`internal/server/netpoll`) made no difference that a busy machine could show: 187 against 191 µs,
  and 40 against 37. It stays because it is less code.
- **Go's timers** wake up to a millisecond late when a process is idle, and that is part of every wait. At up to 100 payments/s the
  generator spins through the last millisecond, which gave `lone.yaml` a p99 lag of 0.3 ms.

## One goroutine for all connections

At the full peak on 32 cores the generator took 7 to 8.6 of them, and ran hundreds of milliseconds late. One process's share of that load, 7,800 terminals with standbys and 1,250 payments a second, gave these figures.
Each is one run on four crowded cores, and the last three ran side by side.

| | µs a commit |
|---|---|
| A goroutine for each connection | 186 |
| One goroutine reads them all, proposals are encoded by hand, and idle lines' pings leave together | 152 |
| And it wakes once a millisecond, not for each packet | 143 |
| And its heap is moved to huge pages once it has connected | 114 |

**The slice misled.** On a quiet 32-core machine, `peak.yaml --machines 6 --doors 32 --duration 10s`, one run each. The servers changed between them too.

| | Cores | µs a commit | p99 send lag, ms | Opening, connecting, the run, reading and checking, s | Wait for the host, core-seconds |
|---|---|---|---|---|---|
| `b50153b4` | 7.5 | 189 | 398 | 12, 59, 28, 7 | 20 |
| With those changes, shortly before `0be53f29` | 7.2 | 182 | 5.5 | 7, 53, 27, 5 | 12 |

Three later runs at `f018f10d`, with a window of 10 s, gave 6.7 to 6.8 cores, 168 to 171 µs, and a lag of 13 to 25 ms.

So it now keeps time, and costs only a little less. Two things probably explain that. The old one was saving work by running late, which makes batches. And with all 32 threads busy everything is over twice as dear: the checker, which has no sockets, takes 12 µs a payment on four cores and 30 on 32.

What is left has no peak. Two fifths is the kernel, where a write on loopback also pays for delivering the packet. Sleeping and waking is a sixth, and the rest is cache misses, in some forty objects of each connection.
Sending idle terminals' pings, about 45,000 a second, was 10 to 25% before reading their answers. The load may not skip those, since the shipped clients send them.
Connecting is 500,000 handshakes, a little over half of it on the load's side, and [later lost a search for ports](terminal-messages.md).

Waking once a millisecond can add that much to each answer and invitation. So only a load of four processes or more does it, and only beside its servers.

Through gateways, with 200,000 payments a second offered to servers that took half of that, the generator used 4.3 cores and ran 17 ms late at the p99.
