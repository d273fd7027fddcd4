package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/lab/workload"
)

// A transfer moves an amount between two accounts, which are numbered from 1.
type transfer struct {
	id           string
	payer, payee int64
	amount       int64
	vote         time.Duration // how long the payee thinks while the amount is held; 0 for no vote
}

// A ledger keeps accounts in one of the peers.
type ledger interface {
	// pay returns once both balances and the transfer's outcome are durable.
	pay(ctx context.Context, t transfer) error
	balances(ctx context.Context, each func(account, balance int64)) error
}

// maxBacklog is how far behind a peer may fall before its trial is ended as swamped.
const maxBacklog = 500 * time.Millisecond

// A driver offers a workload to a ledger, open loop. It draws the payments from
// the same plan as `tollgate bench`, and times them by the same rule.
type driver struct {
	ledger   ledger
	yard     *yard
	workload workload.Workload
	warm     bool
	moved    []atomic.Int64 // by account: the sum of its confirmed transfers
}

func newDriver(l ledger, y *yard, w *workload.Workload) *driver {
	return &driver{ledger: l, yard: y, workload: *w, moved: make([]atomic.Int64, w.Size.Accounts+1)}
}

// try begins with a trial that does not count, since a stall left over from loading would cap the whole search.
func (d *driver) try(ctx context.Context, rate float64) (trial, error) {
	if !d.warm {
		d.warm = true
		if _, err := d.offer(ctx, rate/2); err != nil {
			return trial{}, err
		}
	}
	return d.offer(ctx, rate)
}

// offer runs one trial. A swamped one has no figures.
func (d *driver) offer(ctx context.Context, rate float64) (trial, error) {
	d.workload.Seed++ // new payments, with new ids
	d.workload.SetRate(rate)
	plan := workload.NewPlan(&d.workload)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)

	var (
		paying      sync.WaitGroup
		open        atomic.Int64
		mu          sync.Mutex
		waits, lags []time.Duration
		cpuBefore   time.Duration
		swamped     bool
	)
	mostOpen := 20 + int64(rate*(plan.Voters.Think.Max+maxBacklog).Seconds()) // 20 for chance, at low rates
	start := time.Now().Add(plan.Warmup)
	for n, at := range plan.PaymentTimes() {
		t, err := draw(plan, n)
		if err != nil {
			fail(err)
		}
		swamped = open.Add(1) > mostOpen
		if swamped || ctx.Err() != nil {
			break
		}
		due := start.Add(at)
		time.Sleep(time.Until(due))
		measured := at >= 0
		if measured {
			lags = append(lags, time.Since(due))
			if len(lags) == 1 {
				paying.Go(func() { cpuBefore = d.yard.cpu() })
			}
		}
		paying.Go(func() {
			defer open.Add(-1)
			if err := d.ledger.pay(ctx, t); err != nil {
				fail(fmt.Errorf("transfer %s: %w", t.id, err))
				return
			}
			wait := time.Since(due) - t.vote
			d.moved[t.payer].Add(-t.amount)
			d.moved[t.payee].Add(t.amount)
			if measured {
				mu.Lock()
				waits = append(waits, wait)
				mu.Unlock()
			}
		})
	}
	paying.Wait()
	if err := context.Cause(ctx); err != nil || swamped || len(waits) == 0 {
		return trial{}, err
	}
	return trial{
		CommitShare: 1,
		P50:         quantileMillis(waits, 0.5),
		P99:         quantileMillis(waits, 0.99),
		SendLagP99:  quantileMillis(lags, 0.99),
		CPU:         float64((d.yard.cpu() - cpuBefore).Microseconds()) / float64(len(waits)),
	}, nil
}

func draw(plan *workload.Plan, n uint64) (transfer, error) {
	payment := plan.Payment(n)
	legs := payment.Legs()
	vote, yes := plan.Think(&payment)
	if len(legs) != 2 || !yes || payment.Leased || payment.Unfunded {
		return transfer{}, fmt.Errorf("payment %d is more than a plain transfer, which is all that the peers are given", n)
	}
	return transfer{
		id:     fmt.Sprintf("%04d-%09d", plan.Seed, n),
		payer:  int64(legs[0].Account),
		payee:  int64(legs[1].Account),
		amount: legs[1].Amount,
		vote:   vote,
	}, nil
}

func quantileMillis(times []time.Duration, q float64) float64 {
	slices.Sort(times)
	return times[int(q*float64(len(times)))].Seconds() * 1000
}

func (d *driver) audit(ctx context.Context) error {
	var found int
	var wrong error
	err := d.ledger.balances(ctx, func(account, balance int64) {
		found++
		if want := workload.OpeningBalance + d.moved[account].Load(); balance != want {
			wrong = fmt.Errorf("account %d has %d, but its confirmed transfers make %d", account, balance, want)
		}
	})
	switch {
	case err != nil:
		return fmt.Errorf("read balances: %w", err)
	case found != d.workload.Size.Accounts:
		return fmt.Errorf("found %d accounts of %d", found, d.workload.Size.Accounts)
	}
	return wrong
}
