# Machines, replicas and doors

**Problem.** One number was a process, a Raft id, a door and an array index. So 16 shards were 48 processes with 2,256 paths between them, each too thin to batch.
A payment cost 484 µs at the peak, most of it in packets, syncs and wake-ups, and 48 idle servers took 2.2 cores. [Scale](scale.md) has 192 of them taking 25.

**Chosen.** A *machine* is a process, with one path to each other machine. It holds any number of replicas, each with its own goroutine, folder and log, or none. This entry is about `node`.

## One path, and letters

Each message names its sending and receiving replica, or 0 for a door or a witness. A mesh believes a replica's messages only from the machine on which its own topology puts that replica.
That one rule keeps out a replica's old machine after a move, and keeps a door from speaking Raft. A door relays nothing, since a relay could name any sender.

Messages within a machine skip the wire, the header and the acknowledgements, but are still encoded. Passing pointers would have been cheaper and wrong. A leader changes a call that it is given, senders
reuse their messages, and a field that the cluster's version does not encode would reach a leader and not its followers.

The design called for a boot number for each replica, so that its restart could be reported as a loss. Nothing needs one. Only doors and leaders act on losses, and a replica that starts again can lead only in a new term, of which every door hears.
What helps is the opposite: a machine stops listing a replica at once, and its followers elect another without a timeout.

## What leaves when

Raft's appends, acknowledgements and votes leave at once, and take along whatever else is queued. All else, heartbeats too, leaves at once on a quiet path. A busy path sends once in a pace
if a door is at one end, and twice if not. Otherwise eight leaders would each flush every path. In `internal/lab/costs`, which counts on a simulated clock with a machine for each replica, the pace alone took
its busy case from 0.252 packets a commit to 0.187, and its thin one from 5.04 to 4.94.

`share_packets` sent a door's calls through its own shard's leader, to thicken paths. Machines do that without the further hop, so it is gone. `099b1170` has it.

## At rest

These are single runs on four cores of a crowded machine, so only large differences mean anything.

| | Cores | Switches a second |
|---|---|---|
| 48 machines, at `e7a07ab3` | 2.0 | 47,000 |
| And a goroutine that is seldom woken parks | 1.8 | 46,000 |
| And all machines tick and ping at the same moments | 1.4, 1.7 | 37,000, 39,000 |
| 256 shards on 12 machines, at `6b2309b6` | 2.5 | 34,000 |

We expected most from parking, since the runtime signals a goroutine that keeps its processor a hundred times a second. But each ping still woke the poller by itself. Half of the time is the scheduler's,
and an eighth is sending 9,000 pings a second. Pinging other shards' followers less often would save two fifths of those, but a door that is cut off would then believe in a majority for longer, and blame the leaders.

A machine's replicas tick and mark at the same moments, so they share packets and their witnesses' syncs. At first all machines did so in step. Then each heartbeat reached its follower just after the tick at which it applies entries, and feeds were late.
Each replica's question about readiness used to begin a round of heartbeats. Those now wait for the next round, which leaves 10 a second of 25. Reading the witnesses is about half of the messages that remain.

## Reports, and one table of health

Every header used to say whether its sender led, how long it synced, and whom it reached. For 64 replicas that would be about 700 bytes in each packet. It is now a *report*, which travels only
while the receiver has not acknowledged its checksum, and with each ping. A counter would have done in place of the checksum, until a machine was resumed from a snapshot and counted the same numbers again.

Replicas asked the mesh nine questions about health, and two of them returned an `alive` that meant different things. They now read one `peer.Health`, made from a path's measurements and the other machine's last report.
The rules that use it are unchanged: each came from a bug, and most wait for Raft to stop syncing on its own goroutine. `poor` and `broken` went with `share_packets`.

"Cut off" was a majority of all servers, written three times, and one copy goes into the log and stops waiters' clocks. Adding 32 doors would have changed leases. `Topology.CutOff` counts only machines that hold replicas.
A leader says within 100 ms that a follower's machine is dark. Nobody says that of a door, whose loss is noticed after 700 ms of silence: a door that is slow with handshakes would otherwise have all its terminals' standbys take over.

## Witnesses

A machine has one file for all the shards that it witnesses, and one sync for all that have changed. In two trios that witness each other, a machine is a replica of some shards and a witness of the others, and never both for one shard.
So one that is resumed, or one from each trio that fails, costs each shard at most one replica and one witness. With two down in one trio, the other trio's shards need all three replicas.

A witness moves by a list of moves beside the founding list. Labels and Raft's envelope name the founders, so replicas whose files differ for a moment still hear each other. A record names the move that brought it.
Otherwise a witness that moved away and back would find its sync marker in order, and pass for proven with a floor that had missed every mark between.

## Doors

A machine with no running replica follows one that leads. It takes that machine's revocations in pages, and asks again when a number in its reports changes. The leader's machine keeps nothing for it.
It admits nobody until it has the last page and the id clock.

## Bulk

Each copy sized its bursts to fill its link for 150 ms, so eight on one path would have put 1.2 s ahead of every heartbeat. Receivers on a machine now divide that among them, and leaders divide Raft's 8 MB in flight.
A queue for bulk in the mesh would have needed no sharing, but a receiver that waited its turn there would have given its donor up.
