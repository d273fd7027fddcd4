# An idle client that no standby can warn

## The problem

An idle voter relies on its [standby](standby.md) to say that its server has gone. There are two times when no standby can.

1. **Every server loses power.** Keepalives beside a standby were at first 30 s apart, which by arithmetic cut their packets from 100,000 a second to 25,000. So an idle voter sat on a dead connection while its payments timed out.
   Losing every server had cost 4,697 payments before standbys, and it cost 49,271 to 199,458 with them.
2. **The standby has just been used.** The next one comes 10 to 60 s later. If the server freezes in that gap, its kernel still answers keepalives, and its idle voters hear nothing until the gap ends.

## The options

For the first case, one shard on three virtual machines carried its full share of terminals, and every server lost power for 3 s. Each row is one run of about 98,000 clean payments.

| Time between keepalives beside a standby | Failed | Waits normal after |
|---|---|---|
| 30 s | 2,537 | 30 s |
| 9 s | 0 | 9 s |
| **10 s** | 0 | 11 s |

For the second case, getting a new standby sooner would bring back the rush of handshakes that standbys exist to avoid. The alternative is to ping during the gap, which must not harm the recovery from an outage.
These runs of `blackout --full` alternated in two pairs.

| Version | Failed | Recovery |
|---|---|---|
| No pings (`4abf5c3`) | 11, 2 and 2 | 6.75, 5.75 and 6.5 s |
| Pings timed from the loss, with 1 s to answer (`57e724d`, run at `ae58768`) | 52, 10 and 74 | 8.75, 7 and 8.75 s |
| **Pings at random times, with 3 s to answer** (`147a88a`) | 1, 15 and 77 | 6.25, 8 and 8.75 s |
| No pings again | 85 and 10 | 8.75 and 8 s |

The last two rows cannot be told apart, but the noise is as large as the effect.

## The choice

The Go client's keepalives are 10 s apart while it has a standby. One is sent only after that long without traffic, and the servers' processor time did not rise in the runs above. This was not run again at full size.

A listener that is waiting for a standby sends an idle probe after 3 to 5 s of quiet, and leaves its server if 3.5 s more pass in silence. The probe mostly replaces the keepalive that was due at 5 s.
By arithmetic, 250,000 terminals could send 62,000 probes a second for up to a minute. That was not measured.

Every other idle listener probes after 6 to 8 s, and probes its standby after 18 to 30 s. These take the place of the keepalives, and unlike them reach the server's process.

## What we got wrong

- We let a listener with a standby, or with no hope of one, send no probe at all. It then [stayed for ever](bugs/idle-voter-stays-on-lost-servers.md) on a frozen server.
- We twice blamed the saturated load machines for the failures after a loss of power. With larger ones, 22,651 payments still failed, fewer each second until about 20 s after the loss. That is the shape of a timer, not of a queue.
- The first pings all came together in the middle of the recovery, and clients left servers that were merely slow. One run had looked fine, and it took an independent check and alternating runs to show the harm.
  The same commit also dropped [a pause between attempts to connect](reconnecting.md), and we did not separate the two causes.

## What it leaves

For a minute or two after a loss, many terminals have no standby or a dead one. They notice a second loss in up to 8.5 s, or in 13 s while the standby still seems alive. That is probably why a site lost 32 s after a server
had a p99.9 of 2.9 s, and a site lost alone had 1.1 s. A fault on an idle terminal's own path, which servers cannot see, takes it 13 s to notice, where it took 8 s before standbys.
