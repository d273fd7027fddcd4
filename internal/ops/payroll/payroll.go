// Package payroll pays many accounts from one. It reserves the total first, so either every line has its funds or nobody is paid.
//
// A payroll is paid in rounds. Each has a reservation, whose id is stored before it is sent, and from which the ids of its
// payments follow. So a run goes through the stored rounds again, and the cluster says what became of each line.
//
// Invariant: a line is in a round only if its payments in all earlier rounds have aborted, and it is sent only in the last
// round that has it. So it is paid at most once, even after a restore that has forgotten those aborts.
package payroll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tollgate-clearing/tollgate/client"
)

// reserveFor is how long the money stays reserved if a run is interrupted and never resumed.
const reserveFor = 24 * time.Hour

// cancelsAtOnce is how many of an earlier round's ids are asked about at a time.
const cancelsAtOnce = 64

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
	// EarlierLines, if set, are the same lines as an earlier release read them from the file.
	EarlierLines []Line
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
	// RecordPath is where the rounds are stored.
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
	for _, line := range p.Lines {
		if line.Account == p.From {
			return p.results, fmt.Errorf("line %d pays account %d, which is the payer: remove it", line.Number, p.From)
		}
	}
	if err := p.openRecord(p.Self().Member); err != nil {
		return p.results, err
	}
	err = p.playAll(ctx)
	for i, result := range p.results {
		switch last := p.record.lastSent(i); {
		case result.lost():
			err = cmp.Or(err, result.Err)
		case !result.Committed() && last != nil && result.ID != last.id(i):
			p.results[i] = Result{Result: client.Result{Payment: client.Payment{ID: last.id(i)}, Err: errNotAsked}}
		}
	}
	return p.results, err
}

var (
	errNotAsked        = &client.Error{Code: client.Unavailable, Message: "the run ended before it had asked", Unknown: true}
	errLostInSomeRound = &client.Error{Code: client.Lost, Unknown: true,
		Message: "a restore lost this payroll, and its record does not say which run paid which line: send the payments that were confirmed again, by hand"}
)

// lost reports whether the line may have been paid in a time that a restore lost. No run pays it under a new id.
func (r *Result) lost() bool { return errors.Is(r.Err, client.Lost) }

// openRecord also sets the lines to those with which the payroll began.
func (p *Payer) openRecord(member uint32) (err error) {
	earlier := p.Order
	if earlier.EarlierLines != nil && Begun(p.RecordPath) { // before that, a column that has been added must not be dropped
		earlier.Lines = earlier.EarlierLines
	}
	for _, order := range []Order{p.Order, earlier, earlier.narrowed()} { // the stored ids may have been sent with any of these terms
		p.record = record{path: p.RecordPath, order: order.hash(member)}
		err = p.record.load()
		if !errors.Is(err, errOtherOrder) {
			p.Order = order
			break
		}
	}
	return err
}

func (p *Payer) playAll(ctx context.Context) error {
	stored := len(p.record.rounds)
	unpaid := make([]int, len(p.Lines))
	for i := range unpaid {
		unpaid[i] = i
	}
	for n := 0; len(unpaid) > 0 && (n <= stored || n < len(p.record.rounds)); n++ {
		if n == len(p.record.rounds) {
			unpaid = slices.DeleteFunc(unpaid, func(i int) bool { return p.results[i].lost() })
			if len(unpaid) == 0 {
				break
			}
			if err := p.addRound(ctx, unpaid); err != nil {
				return err
			}
		}
		if err := p.play(ctx, n, unpaid, n < stored); err != nil {
			return err
		}
		unpaid = slices.DeleteFunc(unpaid, func(i int) bool { return p.results[i].Committed() })
	}
	return nil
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
	if r.Fee.Account == p.From && (r.Fee.Fixed != 0 || r.Fee.BasisPoints != 0) {
		return fmt.Errorf("account %d takes the fee that is required of your member, and no payment can both debit and credit it: pay from another", p.From)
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
	if len(p.record.rounds) > 0 {
		r.Lines = lines
	}
	return p.record.offer(len(p.record.rounds), r)
}

func (p *Payer) reservation(r *round) client.Terms {
	terms := client.Reservation(p.From, r.Total, p.Currency, reserveFor)
	terms.Reference = p.Shared.Reference
	terms.Memo = p.Shared.Memo
	return terms
}

// play returns nil only once none of the round's payments can still commit.
func (p *Payer) play(ctx context.Context, n int, unpaid []int, earlier bool) error {
	r, later := p.record.rounds[n], p.record.rounds[n+1:]
	var own, passedOn []int
	for _, i := range unpaid {
		switch {
		case !r.has(i):
		case p.results[i].lost(), slices.ContainsFunc(later, func(l round) bool { return l.has(i) }):
			passedOn = append(passedOn, i)
		default:
			own = append(own, i)
		}
	}
	if r.Reserved && len(passedOn) > 0 {
		if err := p.retire(ctx, &r, passedOn, len(later) > 0 && later[0].Lines != nil); err != nil {
			return err
		}
		if len(own) == 0 && slices.ContainsFunc(passedOn, func(i int) bool { return p.results[i].lost() }) {
			return nil // those may yet be sent again by hand, and would need the reservation
		}
	}
	if len(own) > 0 {
		if err := p.reserve(ctx, n, own, earlier); err != nil || !p.record.rounds[n].Reserved {
			return err
		}
		if err := p.draw(ctx, &r, own, earlier); err != nil {
			return err
		}
	}
	if _, err := p.Cancel(ctx, r.Hold); !errors.Is(err, client.Lost) {
		return err
	}
	return nil
}

// reserve sends a round's reservation. Unless the record then calls the round reserved, none of its payments can ever commit.
func (p *Payer) reserve(ctx context.Context, n int, lines []int, earlier bool) error {
	r := p.record.rounds[n]
	hold, err := p.Pay(ctx, r.Hold, p.reservation(&r))
	switch {
	case err != nil && !errors.Is(err, client.Lost): // which is how a reservation from before a restore ends
		return err
	case r.Reserved:
		return nil
	case hold.State == client.Authorised, hold.Reason == client.Drawn:
		r.Reserved = true
		if err := p.record.offer(n, r); err != nil {
			return err
		}
		fees := r.Total
		for _, i := range lines {
			fees -= p.Lines[i].Amount
		}
		p.Reserved(r.Hold, r.Total, fees, len(lines))
		return nil
	case earlier:
		return p.record.load() // another run may have used the reservation meanwhile
	}
	return cmp.Or[error](err, NotReserved{hold})
}

// retire learns what became of the ids that a later round has replaced, without sending their payments.
// It cancels them, since a restore may have left one open. One that a restore has forgotten is lost, unless the record shows that it had aborted.
func (p *Payer) retire(ctx context.Context, r *round, lines []int, hadAborted bool) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cancelsAtOnce)
	for _, i := range lines {
		group.Go(func() error {
			outcome, err := p.Cancel(ctx, r.id(i))
			if err != nil && !errors.Is(err, client.Lost) {
				return err
			}
			p.idle.Reset(p.Patience)
			switch result := &p.results[i]; {
			case err != nil && !hadAborted:
				*result = Result{Result: client.Result{Err: errLostInSomeRound}}
			case err == nil && (outcome.Committed() || !result.lost()):
				*result = Result{client.Result{Payment: outcome}, true}
			}
			return nil
		})
	}
	return group.Wait()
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
		if result.Err == nil || result.lost() {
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
