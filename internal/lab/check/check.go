// Package check judges a cluster by its history: what clients sent, what they
// got back, and the final state. It knows the five promises and the public API,
// and nothing of how the servers work.
//
// It is sound: a breach is reported only if no correct cluster could have
// given the recorded answers. An attempt takes effect, if at all, after its
// Start; by its End if it was answered; at any later time if its fate is
// unknown; and never if it was refused. Every rule reasons from those bounds.
//
// The history must hold every request that touched its accounts and resources.
// README.md lists the rules, and what cannot be seen from outside.
package check

import (
	"cmp"
	"errors"
	"os"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/recording"
)

// What the API promises about time.
const (
	answerWithin   = 2 * time.Second
	decideWithin   = 5 * time.Second
	waiterGrace    = 6 * time.Second
	defaultTimeout = 10 * time.Second // of a vote, and of a lease
)

// DefaultClockError is assumed between machines unless Options says otherwise.
const DefaultClockError = 50 * time.Millisecond

// Options state what the history cannot show.
type Options struct {
	// ClockError bounds the difference between any two recording machines'
	// clocks. Zero means none on one machine, and DefaultClockError on several.
	ClockError time.Duration

	// Stall bounds how long faults can have kept shards from working during any
	// one lease or payment. A shard's clock stands still meanwhile, so only
	// with this bound can something be called late: an undecided payment, an
	// unexpired lease, an idle queue. Zero means that no bound is known.
	Stall time.Duration

	// Faults, if they are known, let the 2 s for an answer and the 5 s for a decision be judged.
	Faults *Faults
}

// Run checks the history in dir. An error means that there is no verdict.
func Run(dir string, options Options) (*Report, error) {
	r, err := load(dir, options)
	if err != nil {
		return nil, err
	}
	defer func() { _ = r.close() }() // it is only read

	// Each stage leaves facts for the next. Payments say which fenced writes were
	// accepted. Leases say by when those had landed. Balances must agree with both.
	r.eachPart(func(w *worker, part int) {
		for id, events := range subjects(w, r.payments, part, paymentOf) {
			w.checkPayment(newPayment(id, events))
		}
	})
	r.workers[0].checkOrigins()
	r.eachPart((*worker).checkResources)
	for _, w := range r.workers {
		w.postFencedPayments()
	}
	r.eachPart((*worker).checkAccounts)

	report := &Report{ClockError: r.ClockError}
	for _, w := range r.workers {
		report.merge(&w.report)
	}
	return report, r.err()
}

// A run is one check of one history. Its shelves hold 24 bytes an event, and
// events are decoded again when their subject's turn comes.
type run struct {
	Options
	history *recording.History
	workers []*worker
	setup   setup

	payments, resources, accountReads shelf[entry]
	legs                              shelf[leg]
}

// A worker is one goroutine's share of a run.
type worker struct {
	*run
	index  int
	report Report
	fenced []*fencedPayment
	writes [parts][]paymentWrite
	failed error
	// proposals counts the Pay requests that it filed and that were answered, which is about one for each payment.
	proposals int

	spilled      *os.File // nil until a shelf needs it
	spilledBytes int64

	// These are reused for each subject, or each part.
	reader  *recording.Reader
	events  []event
	inOrder []*event
	entries []entry
	ownLegs []leg
}

func (w *worker) fail(err error) { w.failed = cmp.Or(w.failed, err) }

func (r *run) err() error {
	var err error
	for _, w := range r.workers {
		err = errors.Join(err, w.failed)
	}
	return err
}

// read decodes an event, and widens it by the clock error. After that, if one
// event's End is less than another's Start, it truly came first.
func (w *worker) read(ref recording.Ref) (event, bool) {
	e, err := w.reader.Read(ref)
	if err != nil {
		w.fail(err)
		return event{}, false
	}
	e.Start = e.Start.Add(-w.ClockError / 2)
	e.End = e.End.Add(w.ClockError / 2)
	return event{e}, true
}
