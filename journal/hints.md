# Doors that say what they know

## The problem

Clients guessed a door's state from its silence, and each wrong guess earned a timer. The core had seven roles for a stream, in Go and again in Node, and [the rules](../docs/writing-a-client.md) took 1,860 words. It still failed when it was most needed:

- With two of a shard's servers cut off from the rest, about a tenth of the payments on a sound shard took over a second, and some failed. Clients kept going to the cut-off doors, and waited out their hints.
- A listener at a door that missed one shard never heard that shard's invitations, and could not know it.
- A slow door looked dead, so its clients pinged it, left it, and brought handshakes to the next. The cure was 10 s of suspicion and a ceiling on new work, and each of those had [a bug](bugs/standby-late-after-slowness.md) [of its own](bugs/pushes-keep-a-ceiling.md).

None of it could be tested cheaply. The simulation had a hand copy of the door, and the scripts pinned milliseconds.

## The options

Those without figures were judged by reasoning.

| To | Option | Result |
|---|---|---|
| Test outcomes | Make a pure copy of the door's policy | A second door to keep true |
| | **Give the real door a clock, and attach streams to it** | Chosen. The router, mesh and leader are real too. Of the first faults that it found, three were in this change |
| Say that a door is slow | Numbered pings, whose answers carry the backlog | A ping lies unread with all else, so the news comes last when it matters most |
| | Count a late read as a mark, and let the window shrink | One pause of the server would shut a gateway's window for seconds, [as the ceiling did](bugs/ceiling-outlasts-a-short-pause.md) |
| | One measure for the whole door | A flood would narrow honest gateways, which the poller's shares still read promptly |
| | The least wait of each member's batches over 200 ms, sent in every batch | In the simulated burst, 3,000 tills still made 3,691 handshakes, against 4,188 if they ignored it. Those in the queue had heard nothing |
| | That, and a batch to any stream that has waited 500 ms | No handshake and no repeat, against 4,219 and 8,788. Pings fell from 21,234 to 3,581. But the real poller reads a member's sockets together, so the least wait says too little |
| | **The same, with the mean wait of two spells running** | Chosen. No handshake and no repeat, against 4,188 and 8,996, and 4,172 pings against 21,204 |
| Say what a door misses | Forward calls for it | The mesh does that already. What is left is what no server that the door hears can reach |
| | Name the shard in each refusal | A listener has no refusal to read |
| | Send a change once | The door would keep what each stream knows |
| | **The missing shards and their unheard servers, in every batch while any is missing** | Chosen. Idle listeners are told 64 in a tick, and only if they could do better |
| Keep one shard's trouble from the others | A window for each shard | Clients would need the servers' hash of accounts |
| | **Keep calls for a dark shard in a window of their own, and add them to the one that is told** | Chosen. A simulated gateway with half of 6,000 payments a second on a shard that died made the others wait 2.9 s, and with this 13 ms |
| Use two streams | Listen on both | Twice the invitations, for every payment |
| | **Either can do anything, and the second listens only while it reaches more** | Chosen. The messages are the first release's, so its clients need no other code at the door |
| Spread terminals again | Doors send their surplus away | They would have to tell each other their counts. [Going home](going-home.md) is now one row of a table |

A client opens a stream for one *need* at a time, and each need is a list of pauses. That replaced the side stream, the return home, the second search and the growing limit on a handshake.
It no longer closes a silent stream before it has another, so a wrong guess costs a handshake that can be dropped, and no repeats.

An ordinary batch has no new byte, and an ordinary payment no new packet.

## What it did

In the cut above, with 104 Go clients, none of 1,156 payments on the sound shard failed or took over 26 ms (`74a3f357`, one run). Before, 6 to 10 failed and about a hundred more took over a second, in each of three runs.

In [the simulation](../internal/lab/overload/README.md), 6,000 tills are back to normal waits 1.75 s after a blackout, with one handshake each and no answer over 1.3 s.

The small `blackout`, `cut-site` and `lost-site` drills missed nothing, in one run each (`a5e1a61b`). None of this has been measured at full size: three runs of `blackout --full` were stopped after 120 s, on a host that gave them under half of their processor time.

| | Before | After |
|---|---|---|
| Lines in Go's core | 2,043 | 1,751 |
| Lines in Node's | 1,441 | 1,222 |
| Words in the rules | 1,864 | 1,318 |

We had aimed at half. What is left is mostly the order of held calls, the finding of addresses, and the judging of refused certificates, which no hint replaces.

## A hint that caused a rush

In `drill no-majority --full`, payments that avoided the shard had 7 to 13 times their usual p99. Every door named the shard's two cut-off servers to every listener, and 10,000 terminals shook hands with those at once.
For about 2 s the median bystander then waited over 200 ms, in a run that waited 145 core-seconds for its host, and had 104 violations whose kind was not kept. These ran on 32 cores that ran nothing else:

| Doors name those servers | Quiet p99, ms | With two servers cut off | With all three killed | Wait for the host, core-seconds |
|---|---|---|---|---|
| To nobody (a switch on top of `6726154c`) | 70 | 67 | 67 | 8 |
| To 500 terminals a second in all, but to gateways and waiters at once (`526c94b3`) | 60, 59 | 138, 183 | 71, 83 | 17, 54 |

So doors now also name them only if they could have a leader, which two that have lost the third and the witnesses cannot. In the simulation nobody then tries them.
The price of the ration is that, when a whole shard is cut off and still serves, a large cluster's idle terminals take minutes to hear of its doors. Those could not hold them all anyway.

## What we got wrong

- We thought that a hint in every batch would do. A door that is behind sends no batch to those that it has yet to read.
- A door that is being cut off loses its shards a tick apart. Its listeners spent their first attempt on the first shard, and waited up to 9 s to look for the rest. A change of reach now begins the count again.
- With the real door in the simulation, polite terminals at ten times its capacity fell just below their floor of 0.80. We guessed that they lay unread for want of credit, and narrowing their windows for that changed nothing.
  They were replacing calls that the leader had refused. A refusal now takes a whole call from the window, which by itself cut refusals from 65,212 to 47,114.
- Keeping a silent stream let a client with no window repeat calls into its own backlog for ever. Such a stream is closed once it ignores an attempt.

## What it leaves

- A door knows how long a stream lay unread only for frames, on Linux.
- A client finds that it is short of processor time only from its own timers, and cannot tell how long an invitation lay in its socket.
- A resumed handshake still costs a client a post-quantum key, about a sixth of its time in one profile. We kept that. Reading the credentials took a quarter, and is now done three times for a connection, and not five.
