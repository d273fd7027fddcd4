# One client, with four rules

## The problem

The Go client, the load generator and the Node client each had their own wording of fifteen rules, and had drifted apart. So no load figure was about the client that users get,
and the throttle could not be written from the documents, since it needed the servers' hash of accounts. A review also found that the rules hurt honest clients:

- A busy terminal sent a new attempt for each one that it abandoned, went over its quota in an outage, and never recovered.
- After an election, the throttle held payments for over a second from a shard that was answering.
- With one site cut off but still reachable, 4% of live waiters lost their places, and were not told.
- On a machine short of processor time, clients dropped good connections.

## The options

| To | Option | Why not |
|---|---|---|
| Spare an overloaded cluster | Credit for each shard that has refused | It was built, and took a storm from 18,000 commits a second to 27,400. But it guessed what the server knows, and made goodput depend on good will. |
| | Pause the whole client | One hot or dead shard would stop its other payments. |
| | A budget for retries | Two first attempts in three would still be refused. |
| | A window that the client grows, as TCP does | It is fair to each connection, so 4,000 terminals would crowd out 50 gateways. |
| | Gather requests for 100 ms while refused | It was built. It made refusals cheaper, and a window makes them rare. |
| | **A window that [the server sets](../docs/admission.md)** | Chosen. |
| Wait for a slow voter | Poll every 1 to 4 s | It was built. 300,000 waiting payments are a flood. |
| | **A second response** | Chosen. |
| Notice a frozen server | gRPC's keepalive | It pings at most every 10 s. |
| | A heartbeat on every stream | One a second from 250,000 terminals is six times the peak's payments. |
| | A deadline for each request | A request may rightly take 2 s, and failover must take 1.5 s. |
| | **Ping only while an answer is owed** | Chosen. |

## The choice

`internal/clientcore` takes events and the time, and returns effects. The Go client drives it with goroutines, and the load generator from one heap of timers.
[Scripts](../internal/clientcore/testdata/README.md) in plain text pin it, and the Node client's port of it runs the same files. [The API](../docs/writing-a-client.md) has the rules.

- An abandoned attempt keeps its room in the window until it is answered, so impatience adds no load.
- Silence is counted in the client's own wake-ups, not by the clock. A late client gets seven chances to read its socket.
- A door says its own "unavailable" only after 1.5 s without a leader. For a waiter, holder or voter that time now counts, so it moves at the first such answer, and to another site.
  For new work it does not, or one timeout in an overload would cost a handshake.

| In Go | Before | After |
|---|---|---|
| Rules | 15, most of them written twice | 12, of which only the pace between batches is written twice |
| Named constants | 40 | 20 |
| Lines in the client, its core and the load's client | 5,150 | 4,972 |

[Hints from doors](hints.md) have since replaced the rules for moving.

The load generator takes the same processor time, and 3% more memory. These runs were taken in turn, on a busy machine.

| Generator | Before | After |
|---|---|---|
| `small.yaml`: µs a commit | 176, 200, 199 | 206, 211, 181 |
| `small.yaml`: MiB | 56, 58, 56 | 58, 58, 58 |
| `peak.yaml --rate 5000 --terminals 8000 --shards 2 --accounts 400000 --parts 1`: µs a commit | 92, 88, 75, 82, 80 | 100, 80, 80, 83, 83 |
| The same: MiB | 379, 377, 376, 383, 376 | 387, 388, 391, 394, 393 |

## What we got wrong

- We expected the room that polite clients leave to stay free. A hostile gateway took it.
- Pinging only while owed leaves an idle voter on a frozen server. It needs [a standby](standby.md), and [slow pings](idle-clients.md), since that can be lost too. So does a call that waits for a second response.
- We thought that counting silence from the ping excused a slow client. It excused only one that was held up before the ping.
- We thought that a library which others must trust could not give up gRPC. An idle client took 55 KiB and 7 goroutines with it, and 14 KiB and one with [plain frames](terminal-transport.md).
  Node uses frames too, since its gRPC cannot send TCP keepalives.
