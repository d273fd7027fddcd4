# The servers' transport

**Question.** Servers speak framed TLS, which we must maintain ourselves. The mesh has already batched the messages into packets, so would gRPC carry those for about the same cost?

**Built** (`a0da07d`, `internal/node/peer/grpc.go`, chosen by `TOLLGATE_PEER_GRPC=1`). One two-way stream for each pair of servers, with the same mutual TLS and the same packets.
A flush is one message, which a raw codec passes through from a pooled buffer. Windows are fixed at 16 MiB. gRPC's send may block, so each stream has a bounded queue and a goroutine that sends.

One binary ran both sides in turn, on an otherwise idle machine of 32 AMD EPYC cores that held all 48 servers and the load:

    tollgate bench workloads/peak.yaml --terminals 20000 --accounts 2000000 --rate 20000 \
        --duration 8s --parts 16 --followers --standby=false --json

| In the order run | Committed a second | p50 / p99 ms | Generator late, p99 ms | Server µs a commit | Largest server, MiB |
|---|---|---|---|---|---|
| Frames | 19,895 | 31.6 / 57.2 | 1.4 | 575 | 116 |
| gRPC | 19,879 | 33.5 / 64.2 | 4.7 | 1,108 | 129 |
| Frames | 19,895 | 32.5 / 57.3 | 1.3 | 560 | 122 |
| gRPC | 19,903 | 33.3 / 81.4 | 13.7 | 1,098 | 126 |
| Frames | 19,900 | 31.4 / 56.5 | 1.2 | 547 | 122 |
| gRPC | 19,897 | 32.6 / 61.0 | 3.7 | 1,104 | 132 |

Every clean payment committed, and no run broke a promise.

**Chosen: frames.** gRPC doubled the servers' processor time, from 11 cores to 22, and was better at nothing. We removed it.

**Surprises.** It doubled the cost of the *whole server*, with no protobuf and with packets already batched. Yet the median wait rose by only 1 to 2 ms, since cores were to spare.
Part of the worse p99 may be the generator's, which ran later on the fuller machine.

**What this does not show.** We did not profile these runs, or try separate machines or other rates. The likely cause is wake-ups: under gRPC a packet passes through two more goroutines to leave, and two to arrive.
A frame is written by whoever flushes it, and read [at the poll interval](poll-interval.md). gRPC owns its sockets, so it gives up that polling too, and these figures do not tell the two losses apart.
