# A second path for whatever is late

**Problem.** [The worst ten seconds](stalls.md) came from one machine or path going dark for about a second. Everything waited to be sure: 700 ms before a relay or a standby was used, 450 ms before an election, and 1 s before a client moved.
TCP adds to that, since it waits 200 ms to resend and then twice as long each time. With 48 servers and 250,000 terminals, one dark leader held up to half of all payments for most of a second.

## Between servers

| Option | Why not |
|---|---|
| Shorten the silence, and ping every 25 ms | That is 90,000 more packets a second among 48 servers, and grows with the square. A sender still cannot tell that one direction is broken. |
| Repeat calls and link messages at their own layers | Three mechanisms, and invitations and replies would need a fourth. |
| Send everything twice | Packets are most of the cost. |
| **Acknowledge packets, and copy the late ones through a relay** | Chosen. |

Packets were numbered already. Each now also says which it has received, and a sender keeps what is unacknowledged. After 50 ms and two usual round trips it sends all of that through another replica, and goes on doing so for 700 ms.
The receiver takes whichever copy comes first, so order is kept and no protocol above knows. Copies may add 5% to what a server sends. Under a general slowdown the round trips grow, and so does the patience.

We had thought that trying each replica in turn would soon find a relay. It [took up to 11 s](bugs/relays-skip-far-followers.md), and one relay is [not always enough](bugs/leader-cut-off-from-other-shard-stays.md).
So each packet says which servers its sender reaches, and a relay that cannot reach the far end passes the packet to one that can.

The same signal says that a server is *dark*: it has acknowledged nothing, by either path, for twice that patience. A follower then campaigns, without waiting for Raft's timeout, and a leader tells every door to take that server's terminals over.
We had meant to shorten Raft's own timeout. But a leader's replica also stands still for a sync or a checkpoint, while acknowledgements come from the door's side, which never touches the disk. And an idle shard would have paid for heartbeats that it does not need.

## Between a terminal and its door

A payment waits for voters that think for 50 ms or for seconds, so "unanswered for a few round trips" is true of most calls. A second copy of each would be far beyond 5%, and would bring two answers to reconcile.
So the client asks about the *stream*. It pings after 150 ms, pings its standby 50 ms later, and uses whichever answers first. The two streams change places, so no handshake is needed and the terminal keeps a second path.
An idle voter misses nothing that it knows of. So its door notices that it has said nothing since an invitation, and has the standby tell it to ping.

Last, Linux 6.15 lets a socket resend after 50 ms. That is now [only between servers](shared-uplink.md).

## What it did

A quarter of `peak.yaml` on 12 machines of 4 cores, whose ordinary second had a p99 of 60 to 77 ms. Each figure is the p99 of the worst second of one run, in ms.

| Fault | First version | Later |
|---|---|---|
| The path between two leaders is dark for 1 s | Not visible | Not visible |
| A follower is dark for 1 s | 223 | 176 |
| A leader is dark for 1 s | 214 | 278 |
| A door's path to all terminals is dark for 1 s | 346 | 351 |
| A site loses 5% of its packets (the median second) | 232 | 122, with the 50 ms resend |
| A site goes dark | 1,116, with a p99.9 of 4,719 | 667; then 334, with a p99.9 of 416 |

`drill flaky --full` ran on one machine, three times each in turns. Its p99.9 went from 492, 489 and 469 ms (`17bc1b8`) to 66, 93 and 65 (`caf0ece`). The worst wait with a dark leader went from about 770 ms to 230, and with a dark path between leaders from 1,150 to 110.
[docs/performance.md](../docs/performance.md) has the runs at full size.

## What we got wrong

- An earlier entry said that copies could not pay, since one dark path holds under 1% of a window's payments. That was true, and missed that acknowledgements are also the fastest way to find a dark *server*.
- A door that was cut off for a second sent all its terminals away, standbys too, and some had none yet when a site failed a minute later. It now waits 3 s before it tells those that have two streams.
- The fitter follower often lacked the last entry, so it could not win, and the other waited for its turn. That took 200 to 320 ms. A replica that sees a rival with a shorter log now campaigns at once.
- Every old stream of a lost site was closed after exactly 3.5 s, and one second had a p99 of 319 ms. The time is now random.
- Sooner elections exposed that an election renewed every attacker's budget. Followers now keep the deposits too.
- Under the race detector on two cores, each new leader stood still for about a second over its backlog, and was replaced for that. Followers now wait longer after each brief term. A dark leader is still replaced at once.
- A snapshot's chunks are late because they are large, and were copied. Large packets no longer are.

## What is still wrong

With 48 servers and the load on one 32-core machine, `peak.yaml` had a p99 of 1,979, 9,084 and 97 ms (`9a1cf7c`), in turns with 79, 144 and 59 ms (`8b454b8`). Much else differs between those commits, and the cause is not traced.
But in the worst run a commit took 6.5 messages for 5.8, and the load took nearly twice its usual processor time, which is what swaps and repeated invitations would do.
Copies between servers have a budget. Pings, checks and take-overs have only limits for each stream, and 250,000 streams add up. They need a budget too, which stops them when everything is slow.
