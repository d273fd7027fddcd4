package load

import (
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

const (
	// maxOpen bounds a host's memory when the cluster cannot keep up. An operation
	// that is due beyond it is recorded as unsent, which counts as an infinite wait.
	maxOpen = 150_000
	// patience is how long after the last vote deadline open operations are waited for.
	patience = 20 * time.Second
	// At up to sparseRate a second, a host spins through the last millisecond
	// before a payment, because an idle Go timer can be that late.
	sparseRate = 100
)

// A schedule is one kind of operation: when each is due, who does it, and how.
type schedule struct {
	kind  Kind
	times workload.Schedule
	who   func(n uint64) workload.Party
	// do must not block, and must see that the operation is finished.
	do func(*terminal, *operation)
}

// Start runs the schedule, with the warm-up ending at origin. It does not wait.
func (h *Host) Start(origin time.Time) {
	h.origin = time.Now().Add(time.Until(origin)) // from here on, by the monotonic clock
	plan := h.plan
	var schedules sync.WaitGroup
	for _, s := range []schedule{
		{Payment, plan.PaymentTimes(), plan.Proposer, (*terminal).pay},
		{PoolLease, plan.PoolTimes(), func(n uint64) workload.Party { return plan.PoolLease(n).Holder }, (*terminal).usePool},
		{BalanceRead, plan.BalanceTimes(), plan.BalanceReader, (*terminal).readBalance},
		{StatusRead, plan.StatusTimes(), plan.StatusReader, (*terminal).readStatus},
	} {
		schedules.Go(func() { h.follow(s) })
	}
	h.spawn(func() {
		h.recordUsage()
		schedules.Wait()
		for limit := time.Now().Add(plan.Voters.Timeout + patience); h.open.Load() > 0 && time.Now().Before(limit) && h.life.Err() == nil; {
			h.sleep(10 * time.Millisecond)
		}
		close(h.finished)
	})
}

// Stop ends the schedule early, counting from the end of the warm-up.
func (h *Host) Stop(at time.Duration) { h.stopAt.Store(int64(min(at, h.plan.Duration))) }

// Finished is closed when the schedule has ended, and the host's own operations
// have too or have been waited for long enough. It votes until it is closed.
func (h *Host) Finished() <-chan struct{} { return h.finished }

// follow starts each operation that is this part's when it is due, however many are still open.
func (h *Host) follow(s schedule) {
	var spin time.Duration
	if s.kind == Payment && h.plan.Payments.Rate.Peak() <= sparseRate {
		spin = 1200 * time.Microsecond
	}
	for n, due := range s.times {
		if int64(due) >= h.stopAt.Load() {
			return
		}
		t := h.terminal(s.who(n))
		if t == nil {
			continue
		}
		if !h.waitUntil(due, spin) {
			return
		}
		op := &operation{Record: Record{Kind: s.kind, Number: n, Due: due, Sent: h.now(), Result: Unsent}, host: h, line: t.line.Load(), lie: t.behaviour()}
		open := h.open.Add(1)
		if open > maxOpen || op.line == nil {
			op.finish()
		} else {
			s.do(t, op)
		}
	}
}

// waitUntil reports whether the schedule still runs at the given time.
func (h *Host) waitUntil(due, spin time.Duration) bool {
	for int64(due) < h.stopAt.Load() && h.life.Err() == nil {
		switch left := due - h.now(); {
		case left <= 0:
			return true
		case left <= spin:
			runtime.Gosched()
		default:
			time.Sleep(min(left-spin, 100*time.Millisecond))
		}
	}
	return false
}

// recordUsage measures the process's CPU from the end of the warm-up to the end of the schedule.
func (h *Host) recordUsage() {
	h.waitUntil(0, 0)
	before := cpuTime()
	for h.now() < time.Duration(h.stopAt.Load()) && h.life.Err() == nil {
		h.sleep(min(time.Duration(h.stopAt.Load())-h.now(), 100*time.Millisecond))
	}
	h.records.Add(Record{Kind: Usage, Number: uint64((cpuTime() - before).Microseconds())})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
