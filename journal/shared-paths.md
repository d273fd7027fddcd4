# Many replicas on one path

**Problem.** `gateways.yaml --machines 6 --rate 100000 --shards 64` first collapsed to 3,253 payments a second. With that mended it carried 82,000, with a p99 of 11 s, while cores were idle. 16 shards carried it all.

**Chosen.** A replica encodes its letters into trays of its own, and locks a path once for each flush. No lock that a sender needs is held through a system call. Replicas that are [at work together](beat.md#rounds-that-a-machine-makes-together) share even Raft's packets.

## Locks and packets

Each letter took its path's lock, and was encoded under it. Whoever packed a packet held that lock while it waited for the connection's, which a flush held through one `send` for each 16 KiB. So 32 leaders queued behind whichever was writing.

These are two seconds each of one run for each number of shards, at 100,000 a second on 32 cores, with 4 million accounts and [the beat's experiment](beat.md#gaps-against-steps). No history was checked. The runs waited 6 core-seconds or less for their host.

| | 64 shards, beat of 20 ms: p50, p99 ms; cores | 16 shards, 6 ms |
|---|---|---|
| Neither trays nor the new flush | 272, 572; 21.9 | |
| Only the new flush | | 59, 108; 16.8 |
| Only trays | | 53, 87; 16.1 |
| Both | 94, 147; 18.2, and 117, 283; 18.8 | 52, 101; 15.8 |
| **Both, and 1 or 0.5 ms between a path's urgent packets** | 93, 146; 16.9 | 51, 82; 14.9 |

That space took the packets from 20,000 a second to 12,000, and from 23,000 to 18,000. It has since been replaced by waiting for the replicas that are at work. With 16 shards, the new flush's own gain is within the noise.

A link now adds four times the queueing on its way to the 400 ms after which it sends again. That was not timed by itself: the evidence is the row "four round trips" below, the only run that lost no packet.

Decoding stays on the poller. It is 3% of the servers' time with 16 shards, and the poller takes on more goroutines when it is over 70% busy.

## The collapse

**A pass of the poller read at most 256 KiB from each server, or 1 MiB from a mate.** When the load begins, 32 leaders are on one machine, and its passes take up to 200 to 500 ms. So it read less than it was sent.
Within five seconds a sender's backlog reached 32 MiB, and packets were dropped. Each loss had the doors send their calls again, and links timed out 4,000 to 8,000 times a second. Traffic tripled, so the backlog never cleared.
A turn is now 8 MiB, unless the sender is only a door.

Each row is one run of the first 13 s of that load, with the commit "Let an experiment trace the collapse at 64 shards". The doors counted payments that a leader answered without a problem, so repeats count too. No history was checked.

| Change | Thousands a second, in each of the last five | Wait for the host, core-seconds |
|---|---|---|
| None | 3 to 14 | 157 |
| A beat of 20 ms from the start | 0 to 2 | 185 |
| Leaders do not move for fitness or load | 0 to 9 | 284 |
| Links send again after 4 s, not 0.4 | 1 to 16 | 28 |
| Links wait four round trips longer | 0 to 15 | 11 |
| **Turns of 8 MiB**, two runs | 40 to 65; 112 to 118 | 38; 28 |
| Those, and four round trips | 57 to 81 | 6 |
| Those, and 4 s | 62 to 86 | 209 |
| Those, 4 s, and each replica gathers its letters before it locks a path | 44 to 78 | 149 |
| All three, and leaders do not move | 29 to 73 | 187 |

**No run with long turns collapsed, but only one kept up.** We first blamed the cost of rounds, and then the paths' locks, at which goroutines did wait 1,090 s in one run.
A lock that spins committed 5,235 a second and gathered letters 17,252, against 6,340, so we dropped both. That was wrong: the locks were the second cause, and the first hid it.
