// Package payroll pays many accounts from one. It reserves the total first, so either every line has its funds or nobody is paid.
//
// A payroll is paid in rounds. Each has a reservation, whose id is stored before it is sent, and from which the ids of its
// payments follow. So a run goes through the stored rounds again, and the cluster says what became of each line.
//
// Invariant: a line is in a round only if its payments in all earlier rounds have aborted. So it is paid at most once.
package payroll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/client"
)

// reserveFor is how long the money stays reserved if a run is interrupted and never resumed.
const reserveFor = 24 * time.Hour

// A Line is one payment.
type Line struct {
	Number    int    `json:"line"` // in its file
	Account   uint64 `json:"account"`
	Amount    int64  `json:"amount"`
	Reference string `json:"reference,omitempty"`
}

// An Order is all that is to be paid.
type Order struct {
	From     uint64
	Currency string
	Lines    []Line
	// Shared has the voters, timeout and memo of every payment, and the reference of those that have none.
	Shared client.Terms
}

// A Result is the last that is known of a line. Its payment is zero if none was ever sent.
type Result struct {
	client.Result
	// Earlier says that an earlier run began its round.
	Earlier bool
}

// A Payer pays one order.
type Payer struct {
	*client.Client
	Order
	// RecordPath is where the rounds are stored. Nobody else may use that file meanwhile.
	RecordPath string
	// Patience is how long a run goes on without any answer.
	Patience time.Duration
	// Reserved is told of each new round, and Progress of each of a round's answers.
	Reserved func(hold client.PaymentID, total, fees int64, lines int)
	Progress func(done, of int)

	record  record
	results []Result
	idle    *time.Timer
}

// NotReserved is the error of a run whose reservation aborted.
type NotReserved struct{ client.Payment }

func (e NotReserved) Error() string { return "the total could not be reserved: " + e.Reason.String() }

// Run finishes the rounds that are stored, and gives the lines that are still unpaid one more. It returns a result for each line, even with an error.
func (p *Payer) Run(ctx context.Context) (_ []Result, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	p.idle = time.AfterFunc(p.Patience, func() { cancel(fmt.Errorf("gave up after %v", p.Patience)) })
	defer p.idle.Stop()

	p.results = make([]Result, len(p.Lines))
	unpaid := make([]int, len(p.Lines))
	for i, line := range p.Lines {
		if line.Account == p.From {
			return p.results, fmt.Errorf("line %d pays account %d, which is the payer: remove it", line.Number, p.From)
		}
		unpaid[i] = i
	}
	p.record, err = loadRecord(p.RecordPath, p.Self().Member, &p.Order)
	for stored, n := len(p.record.Rounds), 0; err == nil && n <= stored && len(unpaid) > 0; n++ {
		if n == stored {
			err = p.addRound(ctx, unpaid)
		}
		if err == nil {
			err = p.play(ctx, &p.record.Rounds[n], unpaid, n < stored)
		}
		unpaid = slices.DeleteFunc(unpaid, func(i int) bool { return p.results[i].Committed() })
	}
	return p.results, err
}

func (p *Payer) addRound(ctx context.Context, lines []int) error {
	required, err := p.Requirement(ctx, 0)
	if err != nil {
		return err
	}
	r := round{Voter: required.Voter}
	if i := slices.IndexFunc(required.Fees, func(f client.Fee) bool { return f.Currency == p.Currency }); i >= 0 {
		r.Fee = required.Fees[i]
	}
	total := new(big.Int)
	for _, i := range lines {
		total.Add(total, r.debitFor(p.Lines[i].Amount))
	}
	if !total.IsInt64() {
		return errors.New("the total is over 2^63-1 of the smallest unit: split the file")
	}
	r.Total = total.Int64()
	r.Hold, err = p.FreshID(ctx, p.reservation(&r))
	if err != nil {
		return err
	}
	p.record.Rounds = append(p.record.Rounds, r)
	return p.record.save(p.RecordPath)
}

func (p *Payer) reservation(r *round) client.Terms {
	terms := client.Reservation(p.From, r.Total, p.Currency, reserveFor)
	terms.Reference = p.Shared.Reference
	terms.Memo = p.Shared.Memo
	return terms
}

// play returns nil only once none of the round's payments can still commit.
func (p *Payer) play(ctx context.Context, r *round, lines []int, earlier bool) error {
	hold, err := p.Pay(ctx, r.Hold, p.reservation(r))
	switch {
	case err != nil && !errors.Is(err, client.Lost): // which is how a reservation from before a restore ends
		return err
	case r.Reserved:
	case hold.State == client.Authorised:
		r.Reserved = true
		if err := p.record.save(p.RecordPath); err != nil {
			return err
		}
		fees := r.Total
		for _, i := range lines {
			fees -= p.Lines[i].Amount
		}
		p.Reserved(r.Hold, r.Total, fees, len(lines))
	case earlier:
		return nil
	default:
		return cmp.Or[error](err, NotReserved{hold})
	}
	if err := p.draw(ctx, r, lines, earlier); err != nil {
		return err
	}
	if _, err := p.Cancel(ctx, r.Hold); !errors.Is(err, client.Lost) {
		return err
	}
	return nil
}

func (p *Payer) draw(ctx context.Context, r *round, lines []int, earlier bool) error {
	proposals, done := make([]client.Proposal, len(lines)), 0
	for n, i := range lines {
		proposals[n] = r.proposal(&p.Order, i)
	}
	p.idle.Reset(p.Patience + p.Shared.VoteTimeout)
	p.PayEach(ctx, proposals, func(n int, result client.Result) {
		p.results[lines[n]] = Result{result, earlier}
		p.idle.Reset(p.Patience + p.Shared.VoteTimeout)
		done++
		p.Progress(done, len(lines))
	})
	for n, i := range lines {
		result := &p.results[i]
		if result.Err == nil {
			continue
		}
		// A refusal is not final, since an earlier run's attempt may be on its way.
		outcome, err := p.Cancel(ctx, proposals[n].ID)
		if err != nil {
			return result.Err
		}
		p.idle.Reset(p.Patience)
		result.Payment = outcome
		if outcome.Committed() {
			result.Err = nil
		}
	}
	return nil
}
