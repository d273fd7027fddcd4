# How terminals' batches travel

## The problem

`peak.yaml` puts 7,800 connections on each follower, and the largest server took 971 MiB of its 1 GiB. Under gRPC a
connection has several goroutines, and a request is handed from one to another on its way in and twice on its way out.
A terminal sends one request at a time, so nothing shares the cost of those wake-ups.

With 5,000 terminals a server, all on gRPC, the door and gRPC took 31% of the servers' time. About 13 points of that were TLS and system calls, and about 11 were gRPC's own layers.
A connection took four goroutines and about 42 KB, half of it stack. Reading and writing the common messages by hand had already cut `BenchmarkStream/gateway` from 29 allocations
a request to 12, counting both ends. In the same profile, an open console and a scrape of the metrics every 5 s took about 0.2%.

## The options

Both carry the same messages to the same sessions, quotas and shedding. The TLS handshake chooses.

- **gRPC.** Every language has it. Its send may block, so a pool of writers does the sending.
- **Frames** ([the format](../docs/api.md#frames)). These are length-prefixed batches straight over TLS. When they were measured, each connection had one goroutine.
  Now [one poller reads them all](poll-interval.md), and an idle connection has none. The goroutine that read a leader's packet writes the answers itself, one write for each terminal. That write
  never blocks: if the kernel will not take it all, a writer takes the session over, and gRPC's bounds apply.

All the runs were on one 32-core machine whose load average was 40 to 120 from other work, so the times are high and noisy. The two
sides ran at the same moment from one binary, with and without `grpc: true`. "Door" is the profiles' samples in the
door and in gRPC, less the router's. It leaves out the scheduler and the collector.

`peak.yaml` cut to 1 shard, 15,000 terminals (5,000 a server), 3 gateways and 2,500 payments/s, for 15 s. Two runs:

| | gRPC | Frames |
|---|---|---|
| Servers' CPU a commit | 891, 967 µs | 756, 790 µs |
| Door's CPU a commit (second run) | 257 µs | 151 µs |
| Largest server | 486, 440 MiB | 318, 262 MiB |
| Stacks, for each connection (second run) | 19 KB | 4.5 KB |
| Heap, for each connection (sampled) | 17 KB | 9 to 12 KB |
| p99 | 72, 41 ms | 61, 38 ms |
| TCP segments a second, servers' own included | 22,300, 23,100 | 22,600, 22,900 |

`gateways.yaml` cut to 2 shards, 16 gateways and 8,000 payments/s with no liars, for 12 s, with a batch interval of 4.5 ms. Two runs:

| | gRPC | Frames |
|---|---|---|
| Servers' CPU a commit | 410, 302 µs | 389, 292 µs |
| Door's CPU a commit | 62, 44 µs | 38, 36 µs |

At 18,750 payments/s the busy machine overloaded both sides alike, at about 12,900.

`BenchmarkStream` in `internal/server/door` counts both ends and no shard. A lone request took 35 µs over gRPC and 12 µs over
frames, and one in a batch of 128 took 5.9 and 3.2 µs.

## The choice

Frames are the Go client's default, and gRPC stays for everything else. The price is a second transport in the door and in
the client. The door's tests of streams run over both.

The door's aim was 15 µs of a gateway's payment, and this machine shows 36. That is 12 to 14% of the servers' time. In
the second run the writes took 7 µs, the reads 6, decoding 7, passing requests on 6 (the router included) and
taking answers 6. No one part stands out.

A session that is owed four answers or more is written to once in each batch interval. Any other is written to at once, so a lone payment never waits. That rule was not measured alone.

## What we got wrong

- We expected frames to save packets, and they save none. With fixed windows, gRPC already sent almost no window updates and no pings. What is not a request or an answer is TCP's own
  acknowledgements and keepalives. With `keepalive: 10m`, the first workload fell from 22,900 segments a second to 19,200, and the servers' CPU did not change.
  So keepalives stay 5 s apart, which lets an idle voter notice a server without power in 8 s, within the 10 s that it has to vote. Beside a standby they are [10 s apart](idle-clients.md).
- The first rule for batching writes decided only once, when an answer came. A client that sent 128 requests and waited then sat out the interval with all its answers ready, which cost 22 µs a request
  in the benchmark. Now a batch leaves as soon as fewer than four answers are owed.
- About 4 KB of each connection was the terminal's parsed certificate. We left it at first, because `crypto/tls` says that it must not be changed. [Standbys](standby.md) added so many connections that the door now drops it.
