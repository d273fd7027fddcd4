# When every terminal reconnects at once

## The problem

After every server has been lost, all terminals come back in the same few seconds. The `blackout` drill then failed 25,103 payments, gave 149,917 late answers, held 7 elections and did not recover within 30 s.
A count of connections showed 20,000 handshakes failing each second, long after the first rush. Nearly all of that work was thrown away half done. There were three causes.

1. **The door evicted callers for its own slowness.** When 2,048 handshakes are under way, one that has stalled for a second is evicted to make room. But the second was counted from the accept.
   So once the door's own queue was that long, each caller was greeted and then evicted at once.
2. **Clients came back together, and were impatient.** Each tried a closed door nearly three times a second, which alone took 18 cores, and then gave its handshake only 1 s.
3. **A new leader applied half a megabyte of its log without a break,** and a few bytes can open 65,536 accounts. It was silent for up to a second, and lost its followers.

## The options

Each row is one run, cut short, on a slow machine. The time allowed for a handshake could still grow to 16 s in these runs.

| Fixes | Of 62,500 terminals, back after 4 s | All back after |
|---|---|---|
| The log is applied in time slices. | 15,000 | Over 12 s |
| Time slices, and the door's eviction is mended | 11,000 | Over 12 s |
| Time slices, and clients allow a handshake more and more time | 19,000 | 11 s |
| The same, and idle clients come back last | 22,000 | 8 s |
| **All four** | All | 4 s |

Other options lost:

- Applying the log in smaller batches, counted in bytes and then in entries, changed nothing.
- Letting the time allowed grow to 16 s would let one frozen server hold a client for that long, as a review showed.
- Dropping a client's pause after a timeout (`57e724d`) did not get it past a frozen server sooner, so `147a88a` put the pause back. The last of 200 clients took 6.8 s, against 6 to 7 s with the pause
  and 2 s before any of these changes. The program that measured this was not kept.
- Trying a second door while the first is still silent would avoid that wait, but would double the attempts in a rush. It was not built.

## The choice

Neither end's fix is enough alone, so both ends changed.

- The door counts only the time for which it waits for a caller, and evicts nobody while newcomers are queueing anyway.
- A client with nothing to send pauses for up to 2 s between attempts. The time that a client allows a handshake grows to 3 s while doors refuse it, and beyond that only after a timeout.
  The price is that an idle voter is back up to 2 s later, and that a frozen server can hold a client for 3 s.
- A replica applies its log in time slices of 25 ms.
- Handshakes use at most half of a server's threads, and yield every 20 ms. One that has begun goes before new ones, and a caller that has hung up costs nothing.

The whole drill then failed 50 payments, gave 12,255 late answers, held 4 elections and recovered in 8 s. It [still misses on a slow machine](../docs/results/runs.md#drills-blackout), which is full for those
four seconds. The load runs 0.8 s late there, so a late answer cannot be told from one that was read late.

## What we got wrong

- We blamed the load generator, and [mended it twice](connecting-the-load.md), before we counted connections.
- Handshakes were first limited to an eighth of the threads, and did not yield. On one thread that limit did nothing, and a heartbeat waited behind every handshake that was ready. That was the likely cause of the elections in `storm`, which has had none since.
- The half was first taken of `GOMAXPROCS`, which counts two threads that only sleep. So on four cores, handshakes took three.
