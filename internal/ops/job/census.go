package job

import (
	"syscall"
	"time"
)

const (
	// A job with no more than manyProcesses is killed well within the lead that every job has.
	manyProcesses = 100
	// Halting a job's processes takes longer than finding them, since each wakes to be stopped. It is allowed so many times as long.
	haltPerCensus = 4
	minCensusGap  = 50 * time.Millisecond
)

// A census is how large a job was. One is taken only while the lease is overdue for renewal, and then ever more often.
type census struct {
	processes     int
	took, endedAt time.Duration
}

func takeCensus() census {
	began := machineClock()
	pids, _ := descendants() // if it fails, the job counts as small
	now := machineClock()
	return census{len(pids), now - began, now}
}

func (c census) dueAt(o order) time.Duration {
	if c.endedAt < o.DoubtAt {
		return o.DoubtAt
	}
	return c.endedAt + max((c.killAt(o)-c.endedAt)/2, minCensusGap)
}

// killAt is earlier for a large job, but never so early that a lease which is renewed in time would not save it.
func (c census) killAt(o order) time.Duration {
	if c.processes <= manyProcesses || c.endedAt < o.DoubtAt {
		return o.KillAt
	}
	return o.KillAt - haltPerCensus*c.took
}

// halt stops a large job before it is killed. Otherwise the first processes' ending would keep the supervisor from the last.
func (c census) halt() {
	if c.processes > manyProcesses {
		_, _ = walkDescendants(nil, func(pid int) { _ = syscall.Kill(pid, syscall.SIGSTOP) }) // whatever this misses is killed next
	}
}
