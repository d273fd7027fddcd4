# Which door a terminal uses

## The problem

Terminals start evenly spread over the servers, and every fault spoils that. When a site is lost, its terminals move to the other two. After a blackout they take whichever doors open first,
and real machines do not boot together. Even three servers that started in the same instant ended with 4,693, 6,354 and 4,671 connections.

Nothing moved a terminal but another fault. So a site that had recovered stayed empty, and the next fault at a crowded server hit more than its share.

## The options

These were judged by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| A door with more than its share tells some terminals to leave. [This came later](#doors-that-say-where-to-go). | Doors must then tell each other their counts, and agree on a threshold. A terminal that is told to leave takes its standby, which may be as crowded, and is then without one. |
| After a fault, move to a new random server. | It mends a blackout. But after a site's loss only its own terminals move, and only a third of those would pick it. |
| Wait for the first server to come back. | The slowest machine would then decide when its terminals can vote. |
| **Take any server now, and go back to the first one later.** | Chosen. It restores the spread that there was before, whatever the fault, and servers keep no count. |

## The choice

A client that has had to move tries its first server 90 to 150 s later, and as often after that until it succeeds. By then every [standby](standby.md) has been replaced, and 250,000 terminals
make about 4,000 [resumed handshakes](handshakes.md) a second, and as many again for their new standbys.

The new stream is open before the old one stops taking calls, and the old one answers what it has taken. So a busy gateway's calls do not wait. A payment that has been pending for over
a second is asked about again, as after any move. A voter is invited again when it arrives at a door, so it misses nothing.

A server that is cut off from the others still welcomes terminals, and an idle voter that returned to one would hear no invitation. So a welcome names only the leaders that its server can
reach, and a client stays away while that list is shorter than the longest that it has seen.

[Doors now say what they miss](hints.md), which replaced the count of leaders, and the pause is 90 to 270 s. [A script](../internal/clientcore/testdata/moving.txt) holds both clients to it.

## Doors that say where to go

Home was only as good as the first choice. Terminals stayed at a server that had come to lead, in a site far from the leaders, or on a starved host. Three gateways could share a door while another had none, and an added door stayed empty.

| Option | Result |
|---|---|
| The welcome gives each door a weight, and clients draw | Policy in clients that cannot be upgraded. Fifty gateways are too few for chance to come out even |
| Standbys take over from a slow door | [Tried, and lost](fitness.md). All go at once, with every open call made again, whether or not there is room |
| One machine plans for all | It must be elected, and know every gateway |
| **Each door reports its work and its drawbacks, and names another door to some of its terminals** | Chosen |

A client has one new rule: `move_to` is its new home, and it goes now. Most go to their standbys, which takes no handshake. The rest keep one of their two old streams as a standby.
Doors give at most a fifth of their work in a second, only to doors with [processor time to spare](terminal-messages.md#a-server-for-each-replica-on-one-machine), and not within 10 s of a take-over. A gateway that is more than a second's share goes by lot.

In [the simulation](../internal/lab/overload/README.md), at `6726154c`, no move made a payment take over 60 ms, or a call be repeated. The slowest are those whose invitation reached the old door just too late, and is sent again a tick later.

## A lost door

Nobody said that a machine which is only a door was dark, so its idle voters waited for 700 ms of silence. The same went for a server whose own shard had no leader.
Now two leaders' machines may say it of any that neither acknowledges nor sends anything for 100 ms. A door that is merely slow goes on sending. In the simulation the slowest payment then took 132 ms, against 494 without this:
100 ms until the door is dark, and up to a tick of 25 ms each for telling the standbys and for telling the leader where the voter now is.
If the leaders are lost too, nobody has anything to send to their site's doors. So a machine whose mate turns late probes them all.

## What it leaves

- Clients of the first release never move, and nor do those behind one balancer.
- Doors know their distance to the leaders, and not to their terminals.
- Standbys are not evened out, so an added door has few at first.

## What we got wrong

The first version returned after 60 to 120 s, which overlapped the last of the new standbys. A test of the Go client that counts its streams noticed.

Doors at first acted on one look. When the load began, each saw its own new work beside the others' old reports, and half of one door's terminals moved for nothing. An offer must now last for two plans.
