# When files run short, or DNS is slow

## Files

**Problem.** With a limit of 1,024 files, idle terminals stopped two replicas of three. Only strangers and standbys were bounded by files, and a replica stops when it cannot open one.

**Chosen.** A server divides its limit when it starts. Storage and peers come first, then strangers' least share and 32 connections for operators. Terminals get the rest, and a surplus is closed after its handshake, since only that shows who is an operator.
Pebble keeps 500 tables open, or a quarter of the limit if that is less. A limit that leaves terminals nothing is refused.

**Dropped, on paper.** Closing the idlest connection: a voter is idle by nature, and would come straight back and close another. A fixed tenth for storage: that is too little at 1,024 and wasteful at 262,144.

**Limit.** The terminals' share is first come, first served. A member with enough terminals can fill it.

## Names

**Problem.** A dial's time limit included the look-up. With look-ups of 1.5 s, a server that restarted never rejoined: each attempt gave its look-up up after a second, and began another.

**Chosen.** A look-up belongs to the process, and outlasts the attempt that began it. Once a name has had an answer, a dial waits only 200 ms for a new one. TLS checks who answers, so an old address does no harm.

**Dropped, on paper.** Longer limits would slow every move away from a dead server. Starting the limit after the look-up is enough for servers, but a client would wait out a look-up at every failover, and never get a standby within its 3 s.

**Limit.** A client's first visit to each server still waits for a whole look-up.
