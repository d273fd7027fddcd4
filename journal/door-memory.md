# One account of a door's memory

**Problem.** Each transport had its own limits, for each caller, and most counted calls and not bytes. Five ways were found for one member to take gigabytes.

**Decision.** Whatever holds memory for a connection tells `conn.hold`, and one table adds that up by member. [security.md](../docs/security.md#what-a-terminal-can-cost) has the bounds.
Near them, heavy connections are refused new calls. At them, the heaviest member loses its heaviest connection. Making it wait would let one stalled terminal stop its member's others.

gRPC does not say what it has read and not delivered, or been given and not written, or answered by itself. So the door reads the nine-byte headers of the HTTP/2 frames in both directions,
between TLS and gRPC. That one place gives the bytes, the true end of each call, progress, and the count of frames that do no work.

| Option | Why not |
|---|---|
| A buffer pool that counts | There is one for the whole server, so it cannot say whose a received buffer is, and gRPC does not pool short ones |
| Smaller windows and fewer streams | They only divide the figure, which still grows with the number of terminals |
| Deadlines alone | The attacker begins again |
| Counting every connection | A member with thousands of honest terminals at a door would lose some. Operators decide how many are enrolled |

**What we guessed wrong.** That closing a connection frees its memory. Long messages that queued to be decoded stayed in the queue, uncounted, and ten members took 1.8 GB that way.
Now whatever waits for a turn gives up with its connection. In `TestTenMembersCannotTakeAGibibyte`, with up to 4,640 connections at one door, the server's peak was 484 MiB with that attack and 621 MiB with all at once (one run).
The same guess was wrong for [unfinished frames](bugs/half-frames-pass-a-gibibyte.md), which a closed connection kept until the poller came to it.

**Weak points.** The sizes of a call, a header and a frame are estimates of two libraries' insides, and may drift as those change. The kernel's socket buffers are not counted.
