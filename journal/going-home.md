# Spreading out again after a fault

## The problem

Terminals start evenly spread over the servers, and every fault spoils that. When a site is lost, its terminals move to the other two. After a blackout they take whichever doors open first,
and real machines do not boot together. Even three servers that started in the same instant ended with 4,693, 6,354 and 4,671 connections.

Nothing moved a terminal but another fault. So a site that had recovered stayed empty, and the next fault at a crowded server hit more than its share.

## The options

These were judged by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| A door with more than its share tells some terminals to leave. | Doors must then tell each other their counts, and agree on a threshold. A terminal that is told to leave takes its standby, which may be as crowded, and is then without one. |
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

## What it leaves

- Home is only as good as the first choice. Terminals that are all given the same three addresses, or that first start while most servers are down, stay crowded.
- A listener first chooses a follower, but its home may have become a leader since.
- No drill lasts long enough to see terminals return, so the counts afterwards have not been measured at full size.

## What we got wrong

The first version returned after 60 to 120 s, which overlapped the last of the new standbys. A test of the Go client that counts its streams noticed.
