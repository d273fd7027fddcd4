# Which wall clock a deadline believes

**Problem.** Lease time stands still between leaders, and a vote deadline must not, or every election would extend it. So deadlines advanced by whichever
of lease time and the leader's wall clock had moved more. When one leader's clock jumped an hour ahead, every open payment on its shard timed out. We had
reasoned that aborting early is safe. It is, but it lets one machine's fault fail thousands of payments. The simulator made clocks jump, and had no rule
against an early abort. It now has two (`clock_rules.go`).

| Option | Result |
|---|---|
| The leader's clock, in every entry | The fault above |
| The new leader's monotonic time since it last heard a leader | Needs no wall clock, but says nothing after a restart, which is when the gap is longest |
| The median of the replicas' clocks, in every entry | A shard of one replica still aborts on a jump, and so does one whose median moves when a replica returns |
| **The median, and only across a change of leader** | Chosen |

Raft messages carry their sender's wall clock. The leader uses its own clock whenever that is within 250 ms of the median, because the others' readings arrive
after varying delays, and stamps made from them would wobble backwards.

**A wrong guess.** We took each reading as of when it was read, and had a replica that was not heard agree with the log. Both made stamps lag without anyone knowing,
and the next leader counted the lag as time without a leader, against every payment. So a leader now keeps bounds, and the log says when they are far apart:

- A follower's message echoes its leader's uptime, so each reading has an earliest and a latest. It counts only in its term, and for 2 s.
- The time is at least what a majority's clocks have reached, and at most what a majority's have not passed. A clock that is behind the log is known to be wrong, so of two that are heard, the other is believed.
- A stamp is the lower bound, or the last stamp counted on if that is later. The distance to the upper bound is logged as the entry's *doubt*, until it has once been under 250 ms.
- When stamps leap within the doubt, the deadline clock follows. Payments whose time began after the gap have their deadlines, and the dates of those, moved on by as much.
  If a second gap adds to the doubt, those that began between the two are moved by no more than was left of the first.
- A doubt between just two clocks says so. The next leader's bounds then often show which was right, or that they still differ by as much, so its own gap counts against every payment.
- Stamps that fall back by under a second must make that up before a gap counts. Otherwise two clocks that nearly agree would gain at each change of leader.
- That leaves the errors of the first stamp and the last. So a new leader logs the most that they can come to, and a payment from before its term times out [up to that much after its deadline](bugs/small-skew-shortens-a-deadline.md).

From version 4 all this counts only within [what monotonic clocks have measured](measured-time.md), if enough of them have.

A suspension looks like a step of the wall clocks, which must not count. So the leader compares `CLOCK_BOOTTIME` with its monotonic clock, and logs the difference.

The measure of late decisions used the wall clock too, and had a rule of its own to discount jumps. It now reads the deadline clock, and that rule is gone.

**What remains.** A shard with one replica has one clock, and believes it after a reboot.
After a blackout, while no more than a bare majority is up, with no witnesses, and its clocks disagree, nobody can tell which is right, so deadlines go by the earliest. If there is a second gap meanwhile, and it is longer than the clocks are apart
or the shard has five replicas, it may not be told from the rest of the first. The log takes the reading that voids nothing, so a payment that began between the two may get extra time.
A pause that a hypervisor hides from both of a machine's clocks is taken for a step, unless there is an election and other voters have measured it.
