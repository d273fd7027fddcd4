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

Raft messages carry their sender's wall clock. A replica that the leader has never heard counts as agreeing with the last stamp in the log, so with two
clocks left the one nearer to the log wins. The leader uses its own clock whenever that is within 250 ms of the median, because the others' readings arrive
after varying delays, and stamps made from them would wobble backwards.

The measure of late decisions used the wall clock too, and had a rule of its own to discount jumps. It now reads the deadline clock, and that rule is gone.

**What remains.** A shard with one replica has one clock, and believes it after a restart.
