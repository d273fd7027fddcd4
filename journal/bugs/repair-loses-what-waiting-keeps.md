# A repair can lose a payment that waiting would have kept

**Kind:** lost data, beyond the budget of faults. **State:** open. **Found by:** a developer, [on paper](old-disks-revive-a-moved-seat.md#can-a-repair-lose-what-waiting-would-have-kept).

**How it shows.** A server is down for longer than `repair_after`, and its replica moves. It returns, and both other replicas lose their disks before the new one has its copy. What was confirmed while it was down is then on no disk. With no repair it would have caught up.

**Cause.** A moved replica begins on an empty folder, and the old one stops counting at once. A move by hand has the same window, as it had in the third release.

**What has been done.** `init` no longer turns repair on. That is no fix for those who do.

**A fix to try.** Learners, which keep the old replica until the new one is whole. They were [dropped on paper](move-leaves-a-replica-short.md), since every path between servers knows a replica by one machine. They are a change of protocol, and have no model.

**Test.** [Its script](../../internal/lab/bugs/testdata/repair-loses-what-waiting-keeps/run) is expected to fail.

**Cost.** By default, a shard stays short of a dead server's replica until an operator acts.
