# One terminal's locks evicted each other's connections

**Kind:** broken promise (Fairness). **State:** fixed. **Found by:** a tester of the clients.

**How it showed.** With no fault, 60 `tollgate lock` jobs of one terminal waited at one server. 25 were told `not_waiting`, the holder lost its lease, and the door closed 1,249 connections.

**Cause.** A terminal may have 64 claims on a shard, but had only 8 connections at a door, and each job is one. The door closed the oldest, whose client reconnected and so evicted the next. Some went unheard for 6 s.

**Fix.** A connection that has sent an `Await` or a `Renew` in the last 6 s is not counted, up to `claims_per_terminal` of them, and each may have a stream.
All 60 then ran, and no connection was closed. Of 100, the 63 that had a place ran, and the others were refused with `quota`, by a message that names the limit.

**Test.** `TestATerminalsWaitersDoNotEvictEachOther` in `internal/server/door`.

**Tried and dropped.** On paper: refusing the newcomer while the oldest answers a ping. A holder or a waiter that had to reconnect would then be kept out by its terminal's other jobs.
A higher limit alone: jobs beyond it, which have no place, would still evict those that have.

**Cost.** A hostile terminal can keep 72 connections at a door, and not 8, and a gateway 128, and not 64. Its budget of requests and bytes is the same, and so is its member's bound on memory. No format changed.
