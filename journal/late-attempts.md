# Attempts that arrive late

**Problem.** A client was connected to a follower that was then frozen. It added a delegate and removed it again, and both calls succeeded
through another server. When the follower was thawed it passed on the first attempt, the delegate came back, and its debit of the whole balance
committed. In the same way a pool that had been shrunk got two holders, and a released ticket was granted again to nobody. We had called these
requests "safe to repeat", which is true only until the next request.

The simulator missed it twice over. It never held an attempt for longer than a pause of four seconds, and its load never changed a setting.
It now does both, and has rules for the order of effects (`late.go`).

**Settings.** `SetDelegates` and `DeclarePool` name the version that they replace, as `Put` already did. The client reads first. I considered sending a
guess and learning the version from the refusal, which saves the read. But a guess can match the present contents, be taken for a retry, and so fail to
fence off an earlier attempt.

**Settings on every shard**, which are budgets and a terminal's inviters, can be changed on some shards and not on others. With an exact match of versions,
the shards would then never take the same call again. So a change names the highest version that any shard has, and a shard takes it if it is not ahead of that.
A version for each shard would also work, but the copies of one call would differ, and so would their acts. An operator can change budgets while a shard is down.
That read is partly a guess, so the client succeeds only after a round in which it read every shard.

**Leases** needed more thought, since a ticket is forgotten when its lease ends. None of these was timed; they lost on the argument.

| Option | Why not |
|---|---|
| Remember every ticket on disk | It grows for ever, and costs each `Acquire` a random read |
| Remember tickets for a while, and refuse older ones by a time in the ticket | Safe, but one wrong clock stops leases, and the tombstones need a quota and timers |
| Let attempts expire at each hop, by monotonic clocks | A suspended machine's monotonic clock stands still, so its door thinks that no time has passed |
| Have only retries void their earlier attempts | A door sends a call twice by itself after a loss, and the second copy may be the late one |
| Make the ticket itself a rising number | Two processes with one identity could pick the same ticket, and both believe that they hold the lease |
| Refuse any serial below the highest *seen* | Two connections of one gateway overtake each other all the time |
| **Refuse any serial up to the highest that has *ended*** | Chosen |

Each attempt carries a serial beside its random ticket. A shard keeps one number for each terminal, and no clock is involved in safety:
clients start from their wall clock only so that a restart needs no stored state, and a refusal tells them where to go on from.

**The cost.** A live attempt is refused if the same terminal begins and ends another acquisition on that shard while it is on its way. It then takes one more round trip.
Processes that share an identity and disagree about the time can pay that on every acquisition.

**A ceiling.** At first any serial below 2^63 was accepted, so one `Release` from a stolen process could stop its terminal leasing for ever.
A bound on each step would not do, since a thief can take many steps. The ceiling is 2^62 plus the shard's wall clock, in units of 10 ns. Calls cannot raise it, and it rises
faster than a client's serials, so a mark at the ceiling soon has room above it, on every shard. If the wall clock is set back, lease time makes that room on the mark's own shard.
The ceiling only refuses, so a wrong clock cannot let a late attempt in. A client must never lower its serial: an attempt that is too high now may be accepted later.
