# A shard that is down

**Problem.** `no-majority --full` had answers later than 2 s, which I had put down to a slow machine. But it runs at a quarter of the peak, and the machine was full. The doors' counters, read each second, said why.

- The fee account's shard is in half of all payments. Each was refused with "ask again in 100 ms", and callers never gave up. So refusals grew for as long as the outage lasted, and a healthy coordinator logged most of them.
- A client leaves a server that says only "unavailable", in case that server is isolated. Here no server was. So terminals moved, for nothing, and spent their standbys doing it.

**Chosen** (`c3e3885`).

- The retry hint for new work is a quarter of the outage so far, up to 3 s. Votes, renewals and waiters keep 100 ms, since they have something to lose.
- An "unavailable" that a shard's leader gave is marked `from_shard`. It proves that the door is in touch, so the client stays.
- A door gives up on a call after 1.5 s, not 1.7, which leaves more of the promised 2 s for the way there and back.

| `drill no-majority --full` | Refusals a second | Standbys left of 9,200 | Bystanders' p99 | Answers over 2 s; the slowest |
|---|---|---|---|---|
| Before, on a busy machine | up to 65,000 | 1,500 | 2,594 and 1,943 ms | 4,365 and 2,538; 3.0 s |
| The first two changes, same machine | up to 28,000 | 8,900 | 150 ms | 47; 2.3 s |
| All three, on a quiet one | | | 66 ms | 0; 1.53 s |

**The price.** A payment that was refused during a long outage may wait 3 s more after it ends. An election is too short to be affected.

**Not built.** Clients could hold back from a dead shard as they do from a full one. But that helps only our own clients, and a lone terminal has too few calls to hold. Refusing at the door would save the log entry, but a caller
who repeats a payment that has aborted could then not learn so.
