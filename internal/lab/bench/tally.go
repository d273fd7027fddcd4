package bench

import (
	"slices"
	"sync"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/lab/load"
	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// timely is the longest wait of a commit that counts as goodput.
const timely = time.Second

// Timed is one payment that was due after the warm-up.
type Timed struct {
	Payment workload.Payment
	// Due counts from the end of the warm-up.
	Due time.Duration
	// Wait is less the longest think time. If it did not commit, it is over an hour.
	Wait time.Duration
	// Late is how late the generator sent it, and Think is the longest think time.
	Late, Think time.Duration
	// Acquiring is how long it took to get its lease, if it had one.
	Acquiring        time.Duration
	Clean, Committed bool
}

// A tally turns the parts' records into waits and counts. Only what was due
// from the end of the warm-up until end is timed.
type tally struct {
	plan     *workload.Plan
	topology *domain.Topology
	judge    *judge
	end      time.Duration
	observe  func(Timed)

	seconds []Second
	waits   []sample // of clean payments, by the second in which they were due
	classes map[string]*sample
	lag     sample
	unclean map[string]int
	lies    map[string]int

	generatorCPU time.Duration
	// plainMessages is over the whole run, as the servers' count of messages is.
	plainMessages int
}

func newTally(plan *workload.Plan, topology *domain.Topology, dir string, end time.Duration, observe func(Timed)) (*tally, error) {
	judge, err := newJudge(plan, dir)
	if err != nil {
		return nil, err
	}
	seconds := (max(end, 0) + time.Second - 1) / time.Second
	t := &tally{
		plan: plan, topology: topology, judge: judge, end: end, observe: observe,
		seconds: make([]Second, seconds), waits: make([]sample, seconds),
		classes: map[string]*sample{}, unclean: map[string]int{}, lies: map[string]int{},
	}
	var recorded []bool
	err = load.ReadRecords(dir, func(r load.Record) {
		switch r.Kind {
		case load.Payment:
			for int(r.Number) >= len(recorded) {
				recorded = append(recorded, false)
			}
			recorded[r.Number] = true
			t.payment(r)
		case load.PoolLease:
			t.other("pool_lease", r)
		case load.StatusRead:
			t.other("status_read", r)
		case load.BalanceRead:
			t.other("balance_read", r)
		case load.Lied:
			t.lies[workload.Lie(r.Number).String()]++
		case load.Usage:
			t.generatorCPU += time.Duration(r.Number) * time.Microsecond
		}
	})
	// The plan says what was offered, so a generator that lost or skipped a payment gains nothing.
	for n, due := range plan.PaymentTimes() {
		if due >= end {
			break
		}
		if int(n) >= len(recorded) || !recorded[n] {
			t.payment(load.Record{Result: load.Unsent, Number: n, Due: due, Sent: due, Done: due})
		}
	}
	t.sort()
	return t, err
}

func (t *tally) timed(at time.Duration) bool { return at >= 0 && at < t.end }

func (t *tally) payment(r load.Record) {
	pay := t.plan.Payment(r.Number)
	committed := r.Result == load.Succeeded
	if r.Result != load.Unsent {
		t.plainMessages += workload.Plain2PCMessages(&pay, t.topology)
	}
	// A backlog that clears after the end does not count as throughput.
	if committed && t.timed(r.Done) {
		second := &t.seconds[r.Done/time.Second]
		second.Committed++
		if think, _ := t.plan.Think(&pay); r.Done-r.Due-think <= timely {
			second.Timely++
		}
	}
	if !t.timed(r.Due) {
		return
	}
	second := &t.seconds[r.Due/time.Second]
	second.Offered++
	t.lag.add(r.Sent - r.Due)

	flaw, think := t.judge.flaw(&pay, r.Due, r.Done)
	wait := never
	if committed {
		wait = r.Done - r.Due - think
	}
	if t.observe != nil {
		t.observe(Timed{Payment: pay, Due: r.Due, Wait: wait, Late: r.Sent - r.Due, Think: think, Acquiring: r.Acquiring, Clean: flaw == clean, Committed: committed})
	}
	if flaw != clean {
		t.unclean[string(flaw)]++
		return
	}
	second.Clean++
	if !committed {
		second.Failed++
	}
	t.waits[r.Due/time.Second].add(wait)
	t.class(classOf(&pay)).add(wait)
	if t.plan.Size.IsGateway(pay.Proposer) {
		t.class("by_gateway").add(wait)
	} else {
		t.class("by_terminal").add(wait)
	}
}

// classOf names a payment by what most affects its number of rounds.
func classOf(pay *workload.Payment) string {
	switch {
	case pay.Leased:
		return "leased"
	case pay.Legs()[1].Amount < 0:
		return "two_payers"
	case pay.Legs()[0].Signer != pay.Proposer:
		return "by_payee"
	case len(pay.Voters()) > 0:
		return "with_voters"
	}
	return "no_voters"
}

// other times a request that is not a payment.
func (t *tally) other(class string, r load.Record) {
	if !t.timed(r.Due) {
		return
	}
	if r.Result == load.Succeeded {
		t.class(class).add(r.Done - r.Due)
	} else {
		t.class(class).add(never)
	}
}

func (t *tally) class(name string) *sample {
	if t.classes[name] == nil {
		t.classes[name] = new(sample)
	}
	return t.classes[name]
}

// sort readies every sample for quantile.
func (t *tally) sort() {
	all := append(slices.Clone(t.waits), t.lag)
	for _, class := range t.classes {
		all = append(all, *class)
	}
	var sorting sync.WaitGroup
	for _, s := range all {
		sorting.Go(func() { slices.Sort(s) })
	}
	sorting.Wait()
}
