# How a client notices a dead server

## The problem

A terminal must get an answer within 1.5 s of its server failing. A killed server closes its sockets, but a frozen one closes nothing, and its kernel even answers TCP keepalives.
Yet 250,000 idle terminals must cost the servers almost nothing.

## The options

These were judged by arithmetic, and only the last was built.

| Option | Why not |
|---|---|
| Use gRPC's keepalive. | grpc-go pings at most every 10 s. |
| Send a heartbeat on every stream. | One a second is 250,000 messages a second, which is six times the payments at the peak. |
| Give each request a deadline. | A request may rightly take 2 s, which is over the limit, and each would need a timer. |
| **Ping only while an answer is owed.** | Chosen. |

## The choice

A client that is owed an answer pings after 300 ms of silence, and moves to another server after 1 s. That takes one timer for each stream. The verdict is counted from the ping,
so a client that was itself frozen pings first, and does not blame its server.

A server that answers only "unavailable" may be isolated, or a shard may be down. If the refusal says that [it came from the shard](outages.md), the client stays. Otherwise it moves after 1.5 s,
and waits twice as long before each further move, so that an outage does not become a rush of handshakes.

`go test -run xxx -bench Failover -benchtime 10x ./client` times one payment that is sent just after the client's own server has failed. The table has the worst of ten, on one shard of three and a busy machine.
The first number is from when this was built, over gRPC, and the second from `819c541`, over frames.

| The server was | A follower | The leader |
|---|---|---|
| Stopped gracefully | 21 ms; 5 ms | 14 ms; 5 ms |
| Killed | 19 ms; 4 ms | 495 ms; 510 ms |
| Frozen | 1,024 ms; 1,016 ms | 1,023 ms; 1,019 ms |

An idle Go client takes 14 KiB and about one goroutine, its reader (`-bench IdleClient -benchtime 2000x`, at `819c541`). Its writer exists only while there is something to write.

## What we got wrong

- This rule alone leaves an idle listener on a frozen server, and payments that invite it time out. We accepted that at first, since it can abort a payment but never split one. It cost too much when a site was lost,
  so clients now keep [a standby connection](standby.md), and [probe while they have none](idle-clients.md). The Node client cannot rely on TCP keepalives, so it also pings every 10 s.
- Over gRPC an idle client took 55 KiB and 7 goroutines, six of them gRPC's. We thought that a library which others must trust could not give up gRPC. It now uses [plain frames](terminal-transport.md) by default.
