# Standby connections

## The problem

With 48 servers in three sites and 250,000 terminals, one site went silent without resetting any connection. In the next 10 s the p99.9 was 13.3 s, against a target of 1.5 s, and 332 clean payments failed.
A terminal that is owed an answer [pings, and moves after 1 s](client.md). But most voters are idle. They needed 8 s of keepalives to notice, and then 83,000 of them began handshakes at once.
They never noticed a frozen server, because its kernel answers keepalives.

## The options

All but the last were judged by arithmetic only.

| Option | Why not |
|---|---|
| Every terminal pings twice a second. | That is a million packets a second, and the handshakes remain: 83,000 at 0.66 ms each take 55 seconds of one core. |
| Every terminal listens at two servers all the time. | That doubles the invitations and the reports of who is present. A proposer would still wait 1 s and then connect. |
| A standby's door makes the terminal present by itself. | This saves one round trip. But a standby left behind by a terminal that has moved would be reported as a place to invite it. |
| **A standby's door only says `take_over`.** | Chosen. The terminal answers with `listen`, as it does when it loses its server in any other way. |

## The choice

Each listening terminal keeps a second, idle connection to a server in another site. Servers notice a failure once, for thousands of terminals. At first they waited for 700 ms of silence, and the terminal closed its old connection. Now [they take about 100 ms, and the two connections change places](second-paths.md). The figures here are from before that.
[The API](../docs/writing-a-client.md#keep-two-streams) has the protocol.

A door must not mistake its own isolation for another server's silence, or a lost site would call terminals to itself. So the failure detector blames a server only if it heard from a majority throughout that server's 700 ms of silence.
It is not enough that a majority is alive now, because after a partition servers fall silent one by one, and after a freeze they come back one by one. A wrong verdict costs a move, and breaks no promise.

A standby goes to a follower in another site, since it may become the main stream at any moment.

The table covers the 10 s after a third of the servers were lost. Each cell is one run.

| | Without standbys | With standbys |
|---|---|---|
| 48 machines at the full peak, with a site partitioned away | The p99.9 was 13.3 s, and 332 failed (`1859739`). | The p99.9 was 964 ms in the first second and 3.7 s in the next, and none failed (`1ef89cc`). |
| `lost-site --full` on a busy machine (`64f9927`) | 3,817 of 97,052 failed. | The p99.9 was 1,210 ms, and none of 98,468 failed. |
| The same again (`134e289`) | 3,887 of 97,549 failed. | The p99.9 was 1,033 ms, and none of 98,534 failed. |

The payments that took 3.7 s probably waited behind a liar's lease, since those that we sampled ended one lease's length after the partition. That was not traced.

**Gateways are told first, and terminals in up to 32 slices, 4 ms apart.** On 48 machines, 80,000 were told at once, and gateways then waited up to 450 ms more behind them.
With 3,500 terminals at a frozen door, on two cores, the p99 of three seconds fell from 463, 522 and 426 ms to 339, 354 and 415, in turns.

## What it costs

A quarter of `peak.yaml` gives a follower 7,800 listeners and 5,200 standbys, as at full size. Both sides ran at once on a busy machine, for 90 s and then for 40 s.

| | Without standbys | With standbys |
|---|---|---|
| The largest server | 589 and 576 MiB | 687 and 672 MiB |
| Server CPU for a commit | 839 and 816 µs | 903 and 877 µs |
| The garbage collector's share of the second run | 1.1% | 2.0% |
| p99 | 94 and 106 ms | 68 and 113 ms |
| Time to connect | 14 and 13 s | 25 and 21 s |

The profiles explain only 2 of those 7 points of CPU. At `50ffbb3` an idle connection kept 11.0 KB of heap and 4.3 KB of stack. Dropping its parsed certificate left 7.6 KB of heap, mostly inside `crypto/tls`,
and since `e518b03` it has no goroutine and so no stack. The table is from before that.

## What we got wrong

The first version survived the partition and [failed when the site came back](returning-sites.md). We also relied on standbys too much, and forgot [the times when a terminal has none that works](idle-clients.md).
Terminals did not move back to a site that had recovered, until they were made to [go home](going-home.md).
