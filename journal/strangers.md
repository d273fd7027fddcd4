# Strangers

A stranger is a caller that has not shown a good certificate. Each port had its own rules for them: the door had places and turns, the monitor
port had 64 connections, and the peer port had a timeout. Outside testing beat all three.

`go test ./internal/lab/attack -bench . -benchtime 1x` aims each attack at all three servers of a shard for 10 s. Each server has two threads and
4,096 files. Meanwhile honest users pay, connect and fetch `/metrics`, one call after another. These are single runs on a busy machine.

| Attack | Measure | Before | After |
|---|---|---|---|
| None | Payments; connections; the servers' CPU | 4,003; 78; 5.5 s | 3,944; 78; 5.0 s |
| 100 P-521 certificates, 10 a second, at the door | Connections; CPU | 1; 35 s | 78; 5.3 s |
| ... at the peer port | Payments; CPU | 1,278; 62 s | 3,971; 5.3 s |
| ... at the monitor port | Payments; CPU | 2,861; 68 s | 3,654; 5.2 s |
| 10 certificates, 100 a second, at the door | Connections; CPU | 2; 36 s | 78; 7.6 s |
| 5,000 silent connections at the door | Connections; open files | 5; 2,082 | 5; 1,057 |
| ... at the peer port | Payments; open files | 3,963; all 4,096 | 2,849; 545 |
| ... at the monitor port | Fetches that failed | 2 of 3 | 0 of 7 |
| 60 callers fetch `/metrics` | Fetches that failed; CPU | 67 of 77; 69 s | 0 of 65; 12 s |
| Reflection, by a terminal | Bytes pulled | 2.5 GB | 31 MB |
| ... that is revoked | Bytes pulled | 2.6 GB | 0 |

## Certificates

Go's TLS looks for a path through whatever certificates it is sent, and checks up to 100 signatures with the sender's keys.

- **Limit the handshake's bytes.** Not enough alone: ten certificates fit in 8 KiB, and stopped a door as well as 100 did when sent ten times as often.
- **Refuse a second certificate.** TLS has followed the chain before it asks us. Besides, OpenSSL's clients send the authority's certificate along.
- **Check the first certificate ourselves,** against the authority alone. Chosen, with a limit on bytes to bound the parsing. The price is that TLS now says
  `bad certificate` where it said `expired` or `unknown authority`. The server's log has the reason.

## Silent connections

The door's rules were the only ones that had been tested, so they became the package `accept`, and the other ports lost theirs. Ports share the turns to compute, but not the places,
so a stampede of terminals cannot keep a server out.

A full port closes stallers at a fixed rate, and newcomers wait behind them in the kernel's backlog. That is why silence at the door still slows new connections.
A TLS client speaks first, so the door waits only a quarter as long for a first message. Under 5,000 silent connections, a newcomer that tries again 100 ms after each success then
connected 10 to 12 times in 8 s, where it had 5, and the three servers' CPU rose from 10 s to between 12 and 14. An eighth gave 22 connections, for 29 s. An attacker who sends a whole first message still gets the whole second.
Closing the oldest staller at once would empty the backlog faster. It was not tried, because [evicting slow callers](reconnecting.md)
once kept terminals from coming back after an outage. It would also let an attacker set the rate of accepting, which costs about 50 µs a connection outside the turns.

Nobody at the monitor port need show a certificate, so a caller there stays a stranger until it is answered. Its request is read before the HTTP server sees it, and so
that server never waits for one. Sharing answers also keeps a flood of probes from the replica's goroutine.

## What I guessed wrong

I put the check for revocation in gRPC's stream interceptor, where the door already counted calls. A test that tries every registered call showed that gRPC
skips that interceptor for plain calls. So the documented limit on open plain calls was not in force. Now each handler is wrapped when it is registered.

The simulator could have seen none of this, since it has no sockets and no TLS. The drills' outsider only dribbled bytes, and only at the door.
