# Lease time

**Problem.** A lease must end when its holder is dead, never before the holder thinks it does, and at the same point in the log on every replica.

| Option | What goes wrong |
|---|---|
| The leader's wall clock, in the entry | A jump forward, or a new leader whose clock is ahead, ends leases early: two holders |
| Timers in the leader's memory, restarted at each election, as etcd has | Repeated elections keep a dead holder's lease alive for ever (etcd #9888) |
| **A clock in the log, advanced by the leader's monotonic clock, and continued by its successor** | It loses the time between leaders. Chosen: slow is safe |

Only the last was built. The leader logs a tick every 100 ms while any timer runs, which bounds what dies with it.

**What the holder is told** is the expiry less the lease time at which *this attempt* arrived, to add to the time at which it sent that attempt. Telling it
"you waited 60 s and have 10" fails when the request that is answered is a resend: the holder adds 70 s to the wrong moment.

**Waiters do not use the log to say that they are alive.** 5,000 of them asking each second would set the rate of entries, and the handoffs would queue behind
those entries. The leader holds their calls and remembers when it last heard from each. It may answer only from an entry stamped after the call arrived. We first
required that only of grants, for a leader suspended with its clock. The history checker's author pointed out that "still queued" is a read too.

**Vote deadlines** must not run slow, or an election would use up the 5 s in which a payment has to be decided. The first plan was two queues, one on each clock. One is
enough: the deadline clock is lease time, plus the time between leaders as [the wall clocks](wall-clocks.md) measure it.
