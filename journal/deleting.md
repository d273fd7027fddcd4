# Long holds, watching and deleting

**Problem.** A lock could not elect a leader: while anyone waited, renewals stopped after a minute, so a healthy leader was deposed every minute by its own standby.
Pools and values could not be deleted, so a member that named a lock after each job reached `stored_per_member` and stayed there. The workers of a pool had one value between them.

None of the options below was timed. They lost on the argument.

**Who sets the hold.** Asking for it in `Acquire` would let a delegate keep an account for ever. So it is part of the declaration, which only the owner and operators can change.
Longer leases were the other choice, but a lease once promised cannot be taken back, and a dead leader would block its successor for as long. With short leases and a long hold,
each renewal is judged by the present declaration, and an owner's change of mind takes at most `max_lease`. That needed no new state in a lease.

**Deleting a pool.** Tokens were easy, since a shard has one counter for all. Versions were not. A declaration names the version that it replaces, which keeps out
[a copy that arrives late](late-attempts.md). If deletion sent the version back to zero, a copy of the first declaration would bring the pool back, with the members that it was shared with.

| Option | Why not |
|---|---|
| A tombstone for each name | It frees nothing |
| Tombstones that expire | Safety would rest on a clock, and a frozen server's stands still |
| A serial in each call, as `Acquire` has | It orders one terminal's calls, while any of a member's terminals may delete |
| One version for all the shard's undeclared names | One member's deletions could keep another's declarations in conflict |
| One version for each member's undeclared names | Its own deletions [starved its distant terminals](bugs/deletions-starve-a-declaration.md) |
| **One for each of 256 groups of a member's names** | Chosen |

That number is kept above the version of everything that the member has deleted in the group. The cost is that a new name's version must be read first,
which the clients did anyway, and that a declaration takes another round if its member deletes something on that shard meanwhile.
A pool that is leased cannot be deleted. Ending its leases would break what their holders were promised, and a pool that is half deleted would be one more state to get right.

**Deleting a value.** The same number would not do. Programs expect a first write to be version 1, and the holder of a lock should never meet a conflict because some other name was deleted.
But a write also carries a token, so a late copy is harmless once its lease has ended. A deletion is therefore an ordinary write of a tombstone, and the last lease that could
write that value removes it as it ends. There are at most two tombstones for each lease. I nearly made deletion end the lease, which needs no tombstone at all. Then a deletion whose answer was lost
could not be told from one that came too late.

**A value for each slot.** My first design made `Put` write to the holder's slot. A program that reads a pool's value and writes the next version would then have read slot 0's and
written its own, and been in conflict for ever. So the pool keeps its one value, and a call may name a slot instead.

**Watching.** A watcher sends the highest token and the number of holders that it last saw. Tokens only rise, so the pair tells any set of holders from any later one, and nothing new is
replicated. The leader holds the call as it holds an `Await`. A subscription would save one call a second for each watcher, but doors would have to renew it after each election,
and it would need a quota of its own. A held call is paid for from its member's budget like any other.
