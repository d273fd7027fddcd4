# The client

## The problem

A terminal must get an answer within 1.5 s of its server failing. A killed server closes its sockets, but a frozen
one closes nothing, and its kernel even answers TCP keepalives. Yet 250,000 idle terminals must cost the servers nothing.

## How a dead server is noticed

These were weighed by arithmetic. Only the last was built.

| Option | Why not |
|---|---|
| gRPC's keepalive | grpc-go pings at most every 10 s. |
| A heartbeat on every stream | One a second is 250,000 messages a second, six times the payments at peak. |
| A deadline for each request | A request may rightly take 2 s, which is over the limit, and each needs a timer. |
| **Ping only while an answer is owed** | Chosen. Ping after 300 ms of silence, and move after 1 s. One timer for each stream. |

The verdict counts from the ping. So a client that was itself frozen pings first, and does not blame its server.

`go test -run xxx -bench Failover -benchtime 10x ./client` times one payment sent just after the client's own server has failed.
One shard of three, on a 32-core machine that was busy with other work; the worst of ten:

| Its server was | a follower | the leader |
|---|---|---|
| stopped | 21 ms | 14 ms |
| killed | 19 ms | 495 ms |
| frozen | 1,024 ms | 1,023 ms |

The price: **an idle Go listener does not notice a frozen server.** (One that is only cut off says `leave`.) Payments that
invite it time out until it next makes a request, or that server is restarted. That can abort a payment, never split one.
That was later mended with [standbys](standby.md), in both clients. The Node client has no TCP keepalives to lean on, so it also pings every 10 s.

A server that answers only "unavailable" may be cut off, or a shard may be down, and a client cannot tell which. It moves
after 1.5 s, and waits twice as long before each further move, so that an outage does not become a storm of handshakes.

## What an idle client costs

55 KiB and 7 goroutines (`-bench IdleClient -benchtime 2000x`). One goroutine is the client's reader, and six are gRPC's.
The writer exists only while there is something to write. Going lower means giving up gRPC's channel, which suits a
load generator but not a library that others must trust.

## Mistakes

- The first `Error` unwrapped to its context's cause. Under an `errgroup`, one refused payment cancels the others with its own
  error, so a payment of unknown fate also matched `ErrRefused`: an invitation to pay twice. Found by reading, and now a test.
  A fate and a code never come from a cause.
- I took `vote_later` to hold the proposer's own debit. The first run against a real cluster showed nothing held: a debit is held
  only once its signer has said yes. The test and the guide were wrong, and the server was right.

## Each request is encoded alone

A memo that is not UTF-8 fails protobuf's encoder, and gRPC then ends the
stream, so one bad memo would make every other open payment of a gateway unknown, again at each retry. Encoded requests are joined by appending their bytes.

## An abort is not an error

`Pay` returns an aborted payment with a nil error. The danger is a caller that checks only the error. The other way, "aborted"
shares a path with "unknown", and the natural reply to an error, a retry under a new id, is right for one and charges twice for the other.
