package node

import "time"

// stalledAfter is longer than an election, and as long as a caller may be kept waiting.
const stalledAfter = 2 * time.Second

// A stallWatch notices a log that stands still while work waits. It looks at that
// symptom alone, so that it also reports causes that nobody has thought of.
type stallWatch struct {
	// waiting is cleared by each entry that is applied. An election's empty entry does not count.
	waiting bool
	since   time.Duration
}

func (n *Replica) watchForStall() {
	// While a deadline or a lease runs, a leader logs the time. Every replica can see whether it does.
	_, timerRuns := n.Shard.NextDue()
	waiting := timerRuns && !n.Shard.Unborn() || n.leader != nil && n.leader.HasWork()
	if waiting != n.stall.waiting {
		n.stall = stallWatch{waiting, n.Machine.Clock.Now()}
	}
}

// stalledFor returns how long work has waited with no entry applied, or 0 if that is not yet unusual.
func (n *Replica) stalledFor() time.Duration {
	if waited := n.Machine.Clock.Now() - n.stall.since; n.stall.waiting && waited >= stalledAfter {
		return waited
	}
	return 0
}
