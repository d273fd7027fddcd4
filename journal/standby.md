# Standbys

## The problem

With 48 servers in three sites and 250,000 terminals, a site went silent without resetting a connection. In the next 10 s the
p99.9 was 13.3 s against a target of 1.5 s, and 332 clean payments failed. A terminal that is owed an answer pings, and moves
after 1 s. But most voters are idle. They needed 8 s of keepalives to notice, and then 83,000 shook hands at once. A frozen
server they never noticed, since its kernel answers keepalives.

## The options

All but the last were weighed by arithmetic only.

| Option | Why not |
|---|---|
| A ping from every terminal, twice a second | A million packets a second, and the handshakes remain: 83,000 at 0.66 ms are 55 CPU-seconds. |
| Listen at two servers all the time | Twice the invitations and presence, always. A proposer would still wait 1 s and shake hands. |
| A standby whose door makes the terminal present by itself | One round trip less. But a standby left by a terminal that has moved would be reported as a place. |
| **A standby whose door only says `take_over`** | Chosen. The terminal answers with `listen`, as it does when it loses its server in any other way. |

Servers already hear from each other every 250 ms. So noticing costs nothing more, and is done once for thousands of terminals.
[The protocol](../docs/api.md#standbys) has the rest.

A door must not take its own deafness for another's silence, or a lost site would call terminals to itself. `peer.Lookout`
blames a server only if a majority was heard throughout its 700 ms of silence. "A majority is alive now" is not enough: after a
cut the servers fall silent one by one, and after a freeze they come back one by one. A wrong verdict costs a move, and no promise.

## Measured

The 10 s after a third of the servers are lost. One run each.

| | Without | With |
|---|---|---|
| 48 machines, `peak.yaml` at full size, a site cut off | p99.9 13.3 s; 332 failed (1859739) | p99.9 964 ms in the second of the cut, and 3.7 s in the next; none failed (1ef89cc) |
| `drill lost-site --full`: 60,000 terminals, 10,000/s, a site frozen, on a busy machine (64f9927) | 3,817 of 97,052 failed | p99.9 1,210 ms; none of 98,468 failed |
| The same again (134e289) | 3,887 of 97,549 failed | p99.9 1,033 ms; none of 98,534 failed, and none after the thaw |

The 3.7 s is about one payment in a thousand of that one second. Those sampled ended some 5 s after the cut, which is a lease's
length, so they probably waited behind a liar's lease. That was not traced.

## What it costs

A quarter of `peak.yaml` (4 shards, 62,500 terminals, 10,000/s, `--followers`), so a follower has 7,800 listeners and 5,200
standbys, as at full size. Both sides ran at once on a busy 32-core machine, for 90 s and then for 40 s.

| | `--standby=false` | With standbys |
|---|---|---|
| Largest server | 589, 576 MiB | 687, 672 MiB |
| Servers' CPU a commit | 839, 816 µs | 903, 877 µs |
| The collector's share of the profile (second run) | 1.1% | 2.0% |
| p99 | 94, 106 ms | 68, 113 ms |
| Connecting | 14, 13 s | 25, 21 s |

The second run's profiles differ by 2% and not 7%, and the rest is not explained. By arithmetic, keepalives and their replies
fall from 100,000 packets a second to 25,000.

An idle connection kept 11.0 KB of heap and 4.3 KB of stack (`BenchmarkIdleConnection` in `internal/door`, at 50ffbb3). A third of
that heap was the parsed certificate, which the door now lets go: 7.6 KB. Most of what remains is inside `crypto/tls`: two
ciphers, and buffers that the handshake grew. Since e518b03 a connection has no goroutine, and so no stack. The table is from before that.

Standbys go to any server in another site. Leaders have memory to spare, but sending more there would put the whole burst
of a take-over on the busiest servers.

## What I missed: the site comes back

The first version survived the cut and failed the healing: 1.1% of clean payments timed out, for the 18 s until the run ended.
The healed doors reported listeners that had long since moved, and leaders invited only at the newest place. I had counted on
the first write to such a connection drawing a reset. But each door had said `leave` into the cut, so TCP was presumably backing
off and sent nothing. A local freeze cannot show this, since the kernel goes on working.

Now a leader invites at every place that it knows, which also removed its code for choosing among them. And a door that is cut off
closes the streams that it has told to leave, so it comes back with none to report. Unit tests cover both.

## What I missed: nobody is left to speak

With a standby, keepalives were 30 s apart. When every server loses power no standby can say so, and an idle voter sat on a dead connection while its payments timed out. Losing every server had cost 4,697 payments
before standbys, and 49,271 to 199,458 since. I blamed the saturated load machines twice. With larger ones the late answers went, but 22,651 still failed, fewer each second until about 20 s after the loss: a timer, and not a queue.

One shard on three VMs, with a full-size share of terminals and payments. Every server loses power for 3 s. One run each, of about 98,000 clean payments.

| Keepalives while there is a standby | Did not commit | Waits normal after |
|---|---|---|
| 30 s | 2,537 | 30 s |
| 9 s, by the workload's `keepalive` | 0 | 9 s |
| **10 s**, now the Go client's | 0 | 11 s |

A keepalive goes only after that long without traffic, and most terminals at the peak have some. The servers' processor time did not rise in these runs. It was not run again at full size.

## What I missed: the minute without one

After a loss, the next standby comes 10 to 60 s later. The independent check froze a server in that gap, and its idle voters were deaf for up to 51 s. Getting standbys sooner would bring back the storm of handshakes.
So a listener that waits for one pings after 4 s of quiet. The ping mostly takes the place of the keepalive that was due at 5 s. With a server frozen in that gap, 63 aborted payments became none.

**My first version made `blackout` worse** (`57e724d`). Its timers all ran from the moment of the loss, so the pings came together in the middle of the recovery, and a server that took a second to answer was left.
The same commit dropped a pause between attempts to connect. One run had looked fine to me; the independent check's did not, and runs in turn agreed. `147a88a` spreads the pings, allows 3 s, and puts the pause back. I did not tell the causes apart.

| `blackout --full`, in turn | Failed | Recovery |
|---|---|---|
| `4abf5c3`, with no such pings | 11, 2, 2 | 6.75, 5.75, 6.5 s |
| `ae58768`, the first version | 52, 10, 74 | 8.75, 7, 8.75 s |
| Then `147a88a` | 1, 15, 77 | 6.25, 8, 8.75 s |
| ... and `4abf5c3` again | 85, 10 | 8.75, 8 s |

The last two rows cannot be told apart, but the noise is as large as the effect.

## What is left

- For a minute or two after a loss, many terminals have no standby, or a dead one. A second loss then is noticed in up to
  7 s, or in 13 s while the standby still seems alive. That is probably why a site lost 32 s after a server had a p99.9 of 2.9 s, and a site lost alone 1.1 s.
- A fault on a terminal's own path, which servers cannot see, takes an idle terminal 13 s to notice. It took 8.
- Terminals do not move back to a site that has recovered.
