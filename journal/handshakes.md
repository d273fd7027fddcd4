# Cheap handshakes

250,000 terminals each hold a connection, and may all reconnect at once. So a handshake's CPU matters, and curl, Node and
browsers must still connect.

`go test ./internal/identity -bench . -cpu 1`, one run on a shared 32-core Xeon. Each figure is both ends together, with
P-256 certificates.

| Key exchange | A handshake |
|---|---|
| P-256 | 659 µs |
| X25519 | 676 µs |
| X25519 with ML-KEM (Go's default) | 859 µs |

- **Key exchange: X25519 or P-256.** The post-quantum hybrid costs 27% more, and about 1 KB each way. The price of leaving it
  out is that recorded traffic is not safe from a future quantum computer. It is one line in `identity/tls.go`.
- I expected P-256 to beat X25519 clearly, since Go has assembly for it. The gap is within the noise, so clients prefer neither. On a quieter machine, four times each, P-256 took 518 to 564 µs and X25519 508 to 513.
- **Keys: ECDSA P-256.** Browsers do not accept Ed25519 certificates, so it was not measured.
- **No session tickets.** Not measured. Every handshake would pay to issue one, and a ticket is good only at the running server
  that issued it, which is the one that a reconnecting terminal has just lost.
- The authority signs certificates directly, so each end verifies two signatures and no intermediate.

Issuing a key and a certificate takes 148 µs, so 250,000 simulated terminals cost 37 CPU-seconds.

## Everyone at once

After every server had lost power, 42,652 answers took over 2 s, mostly while 250,000 terminals reconnected. That run kept no trace of where the time went,
so I rebuilt one load process's share: 15,600 terminals on two threads, and three servers of four threads that are killed and started again.
Each row is the next 16 s, on a shared machine.

| Load process | Door | Answers over 2 s | Failed handshakes | All back after |
|---|---|---|---|---|
| All dial at once | One turn | 1 of 2; 2 of 16 | 101,782; 98,901 | never |
| Its handshakes take turns | One turn | 0 of 4,738; 0 of 3,249 | 99,708; 98,892 | never |
| 128 dial at once | One turn | 0 of 103,983 | 0 | 9.7 s |
| The same, in 8 processes | One turn | 0 of 101,148 | 12,165 | 6.1 s |
| The same | No turns | 2 of 110,923 | 0 | 3.1 s |
| The same | Two turns | 0 of 100,449; 0 of 98,300 | 2,547; 0 | 3.6 s; 2.8 s |

**The time was in the load process.** Its handshakes were several seconds of work, Go runs what is ready in order, and an answer that had arrived waited
behind them. So did each handshake, until it ran out of time and began again. A real terminal has a processor to itself, so the limit of 128 is in
`lab/line` alone. I had guessed that taking turns would be enough there. It made the answers prompt, but nearly every dial still expired in the queue.

**That limit leaked.** An attempt gave up its place after 100 ms, on the grounds that its server must be silent. In a process that is behind, every attempt takes that long. One was found with 1,300 under way, all
timing out, and it never recovered. This, and [slow keepalives](standby.md#what-i-missed-nobody-is-left-to-speak), were why losing every server later cost 134,660 payments, where it had once cost 4,697. From `6df3793` a place was given up only while the process had nothing else ready to run.

| `drill blackout --full`, about 330,000 clean payments | Did not commit | Answers over 2 s | Waits normal after |
|---|---|---|---|
| The leaking limit, 8 load processes | 233,640 | 252,686 | never |
| Mended | 5,108 | 1 | 18.5 s |
| Mended, 25 processes; then the same on a quiet machine | 3; 7 | 0 | 7.75 s; 6.25 s |

A reader objected that this makes the load connect gently just when servers are busy. So now only processes of over 1,000 terminals take turns, and `blackout` adds 62,500 callers, 15,000 at a time, who replay one greeting and
hang up, which costs them nothing. That stampede exposed [a stall in new leaders](starved-leaders.md#a-handover-cost-too-much).

**The firmer limit was put back as it had been** (`692184c`), since two readers found it easier on the servers, and it came after a failure. `blackout --full` then failed 13,044 payments and held 17 elections.
The load ran 2.1 s late, but the elections were the servers' own: see below. So the table shows a gentler reconnection than the drill now makes.

Those that I traced in the table's last row had been open at the kill and reached their 10 s deadline while their voters reconnected, or were still queued for a lease.

The door had the same fault on one thread: no two handshakes overlap there, so its single turn was always free, and a heartbeat waited behind all that were ready.
Now they give way every 20 ms (`socket.Turns`), one that has begun goes before new ones, and a caller that has hung up costs nothing. No storm has had an election since.
Because they give way, they may have half the threads and not an eighth.

## Three faults that the gentler load had hidden

I had blamed the load for `blackout`, and twice mended the load. With the drill left as it is, a count of connections each second showed 20,000 handshakes failing a second, long after the stampede. Nearly all of that work was thrown away half done.

1. **The door evicted callers for its own slowness.** When 2,048 handshakes are under way, one that has stalled for a second makes room. But the second ran from the accept. So once the door's own queue was that long, each caller was greeted
   and then at once evicted, as the oldest. Now only the time spent waiting for the caller counts, and nobody is evicted while newcomers are queueing for a turn anyway.
2. **Clients came back all together, and impatient.** Each tried a shut door nearly three times a second, which alone took 18 cores, and then gave its handshake 1 s. Now one with nothing to send pauses for up to 2 s, and the time allowed grows
   to 3 s while doors refuse (`throttle.Search`, which the Go client and the load share; the Node client's limit already grew). The price is that an idle voter is back up to 2 s later, and that a frozen server can then hold a client for 3 s.
   I first let the limit grow to 16 s, and a review showed what a frozen server would make of that. Even at 3 s, the last of 200 clients came back in 6 to 7 s past a frozen server, where it had taken 2.
   Dropping the pause after a timeout (`57e724d`) left the worst at 6.8 s, so `147a88a` put it back. Trying a second door while the first is still silent would avoid the rest, but doubles the attempts in a stampede, and is not built.
3. **The further elections were not the handshakes' doing.** A new leader applied half a megabyte of its log in one go, and a few bytes can open 65,536 accounts. It was silent for up to a second, and lost its followers. Smaller batches, by bytes and then
   by entries, changed nothing. Now a log is applied in stints of 25 ms (`replica/applying.go`).

Handshakes also had half of `GOMAXPROCS`, which counts two threads that only sleep. So on four cores they took three.

One run each, cut short, on a slow machine. Seconds count from just after the restart, and the limit could still grow to 16 s.

| | Of 62,500 terminals, back after 4 s | All back after |
|---|---|---|
| Stints only | 15,000 | over 12 s |
| ... and the door's fix | 11,000 | over 12 s |
| Stints, and a growing limit | 19,000 | 11 s |
| ... and idle clients last | 22,000 | 8 s |
| ... and the door's fix | all | 4 s |

Neither end's fix is enough alone. The whole drill went from 25,103 failed payments, 149,917 late answers, 7 elections and no recovery within 30 s, to 50, 12,255, 4 and 8 s. [promises.md](../docs/promises.md) has the final code's runs.
**It still misses.** The machine is full for those four seconds and the load runs 0.8 s late, so late answers cannot be told from late reading. Session tickets would make a returning terminal cheaper, but need a key that all servers share. They are not tried.
In a later profile handshakes were half of the servers' time, and the signatures and certificates that a ticket saves were half of that. The machine would still be full.
