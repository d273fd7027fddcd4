# A repair can lose a payment that waiting would have kept

**Kind:** lost data, beyond the budget of faults. **State:** open. **Found by:** a developer, [on paper](old-disks-revive-a-moved-seat.md#can-a-repair-lose-what-waiting-would-have-kept).

**How it shows.** A server is down for longer than `repair_after`, and its replica moves. It returns, and both other replicas lose their disks before the new one has its copy. What was confirmed while it was down is then on no disk. With no repair it would have caught up.

**Cause.** A moved replica begins on an empty folder, and the old one stops counting at once. A move by hand has the same window, as it had in the third release.

**What has been done.** `init` no longer turns repair on. That is no fix for those who do.

**A fix to try.** Learners, which keep the old replica until the new one is whole. They were [dropped on paper](move-leaves-a-replica-short.md), since every path between servers knows a replica by one machine. They are a change of protocol, and have no model.

**Fixes that change no protocol,** weighed on paper. None is as safe as waiting in every run, so none was built.

| Option | Why it fails |
|---|---|
| Keep the old folder until the new copy is whole | It is kept already, until an operator deletes it. What is lost was confirmed while its server was down, so that folder never had it |
| Let the old replica catch up, but not vote | That is a learner: the leader must send one seat's log to two machines |
| Undo the repair if the old server returns first | A seat that comes back begins on an empty folder, so it needs a whole copy too, and the new one's progress is thrown away |
| Undo it, and begin from the old folder as from an old copy of a disk | It catches up only after a consent and an edition, for which shard 0 must be up, so the window is only shorter. If the log has been compacted it needs a whole copy anyway. If that server fails again, this loses what the repair would have kept |
| Copy first, and move the seat once the copy is whole | The old replica keeps its seat meanwhile, which is what is wanted. But only a seat is sent snapshots and entries, so this is a learner too |

**Test.** [Its script](../../internal/lab/bugs/testdata/repair-loses-what-waiting-keeps/run) is expected to fail.

**Cost.** By default, a shard stays short of a dead server's replica until an operator acts.
