package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// Reservation returns the terms that hold some of the caller's own money, for up to 30 days. Once they are Authorised,
// payments that name their id in [Terms.DrawsOn] cannot lack funds, and no others can spend it. Cancel frees what is left.
func Reservation(account uint64, amount int64, currency string, within time.Duration) Terms {
	return Terms{Legs: []Leg{{Account: account, Amount: -amount, Currency: currency}}, CaptureWithin: within}
}

// CaptureMore takes part of an authorisation, and leaves the rest held. The payer is charged the amount, and is not asked again.
// The first capture also pays the credits other than the payee's, in full. Cancel the hold to free what is left.
//
// Each capture is a payment with an id of its own, from FreshID(ctx, Terms{DrawsOn: hold}). After ErrUnknown, call again with
// the same id and amount. It aborts as NotHeld if the hold has ended, or has too little left.
func (c *Client) CaptureMore(ctx context.Context, id, hold PaymentID, amount int64) (Payment, error) {
	terms, found, err := c.drawOn(ctx, id, hold)
	if err != nil {
		return Payment{ID: id}, err
	}
	if len(terms.Legs) == 1 {
		return Payment{ID: id}, refusal(Malformed, "payment %s is a reservation, and has no payee to capture it: pay with terms that draw on it", hold)
	}
	terms.CaptureWithin = 0
	terms.VoteLater = false
	if len(terms.Legs) <= 2 {
		return c.payAmount(ctx, id, terms, amount)
	}
	return c.draw(ctx, id, terms, amount, found)
}

// draw pays a further capture or a raise, with the hold's other credits unless a capture has paid them.
func (c *Client) draw(ctx context.Context, id PaymentID, terms Terms, amount int64, found holdState) (Payment, error) {
	pay := func(first bool) (Payment, error) {
		terms := terms
		if !first {
			terms.Legs = terms.Legs[:min(len(terms.Legs), 2)]
		}
		return c.payAmount(ctx, id, terms, amount)
	}
	if found == lostSinceDrawn {
		return pay(true)
	}
	// A repeat needs the terms that it had before. The hold was read first, so it shows no capture that this read misses.
	p, err := c.Explain(ctx, id)
	if err == nil {
		terms.VoteTimeout = p.Detail.Terms.VoteTimeout
		return pay(len(p.Detail.Terms.Legs) > 2)
	}
	if !errors.Is(err, NotFound) {
		return Payment{ID: id}, err
	}
	// What the hold lacks may be only a pending raise's, and another capture may become the first at any moment.
	for _, first := range []bool{found == untouched, found != untouched, false} {
		p, err = pay(first)
		if len(terms.Legs) <= 2 || !errors.Is(err, ErrRefused) || !errors.Is(err, BadAmount) && !errors.Is(err, IDReused) {
			break
		}
	}
	return p, err
}

// Raise asks the payer and the voters of a hold to agree to a new total, in place of what it has left. If they do, the
// payment with this id is Authorised, and is the hold from then on. The old one ends as Drawn. If they do not, the old one stands.
//
// The id is as for CaptureMore. The difference goes to the payee's credit. The other credits stay as they are, or are left out if a capture has paid them.
// The hold's order, if it is to be paid once, passes to the raise. To change anything but the payee, call Pay with [Terms.DrawsOn] and [Terms.CaptureWithin].
func (c *Client) Raise(ctx context.Context, id, hold PaymentID, total int64) (Payment, error) {
	terms, found, err := c.drawOn(ctx, id, hold)
	if err != nil {
		return Payment{ID: id}, err
	}
	if terms.Legs[0].Signer == terms.Proposer {
		terms.Legs[0].Signer = Terminal{}
	}
	if err := checkAmount(terms, total); err != nil {
		return Payment{ID: id}, err
	}
	if found == touched { // perhaps only by a pending raise: it takes a refusal to prove that the other credits are paid
		found = untouched
	}
	p, err := c.draw(ctx, id, terms, total, found)
	if errors.Is(err, ErrRefused) && errors.Is(err, TooLarge) { // max_vote_timeout has been lowered
		terms.VoteTimeout = 0
		return c.draw(ctx, id, terms, total, found)
	}
	return p, err
}

// A holdState is what a draw has found of its hold.
type holdState int

const (
	touched        holdState = iota
	untouched                // all of it is left
	lostSinceDrawn           // so the terms are those of the draw's earlier attempt
)

// drawOn returns a hold's terms as those of a draw on it, with the debit first.
func (c *Client) drawOn(ctx context.Context, id, hold PaymentID) (_ Terms, _ holdState, _ error) {
	p, err := c.Explain(ctx, hold)
	if errors.Is(err, Lost) { // as a hold from before a restore is once it has ended, perhaps by this very draw
		earlier, err := c.Explain(ctx, id)
		if err == nil && earlier.Detail.Terms.DrawsOn.Same(hold) {
			return earlier.Detail.Terms, lostSinceDrawn, nil
		}
		if err != nil && !errors.Is(err, NotFound) {
			return Terms{}, 0, err
		}
	}
	if err != nil {
		return Terms{}, 0, err
	}
	terms := p.Detail.Terms
	if terms.CaptureWithin == 0 {
		return Terms{}, 0, refusal(Malformed, "payment %s is no authorisation: give the id of a hold", hold)
	}
	slices.SortStableFunc(terms.Legs, func(a, b Leg) int { return cmp.Compare(min(a.Amount, 0), min(b.Amount, 0)) })
	terms.DrawsOn = p.ID
	terms.OnceWithin = 0
	if p.Detail.Undrawn == -terms.Legs[0].Amount {
		return terms, untouched, nil
	}
	return terms, touched, nil
}

// payAmount changes the debit, and the payee's credit by as much, and pays.
func (c *Client) payAmount(ctx context.Context, id PaymentID, terms Terms, amount int64) (Payment, error) {
	if err := checkAmount(terms, amount); err != nil {
		return Payment{ID: id}, err
	}
	if len(terms.Legs) > 1 {
		terms.Legs[1].Amount = amount - otherCredits(terms)
	}
	terms.Legs[0].Amount = -amount
	return c.Pay(ctx, id, terms)
}

func otherCredits(terms Terms) (sum int64) {
	for _, leg := range terms.Legs[min(len(terms.Legs), 2):] {
		sum += leg.Amount
	}
	return sum
}

func checkAmount(terms Terms, amount int64) error {
	if fixed := otherCredits(terms); amount <= fixed {
		return refusal(BadAmount, "an amount of %d leaves nothing for the payee: give more than %d", amount, fixed)
	}
	return nil
}

// Holds yields the Authorised payments to which a member is a party, with their Detail, in no useful order.
// Zero means the caller's member or, for an operator, every hold. If a page cannot be read, it yields an error last.
func (c *Client) Holds(ctx context.Context, member uint32) iter.Seq2[Payment, error] {
	return func(yield func(Payment, error) bool) {
		for page := (&pb.HoldPage{More: true}); page.More; {
			response, err := c.doPage(ctx, &pb.Request{Body: &pb.Request_ListHolds{ListHolds: &pb.ListHoldsRequest{Member: member, Cursor: page.Cursor}}})
			if err != nil {
				yield(Payment{}, err)
				return
			}
			page = response.GetHolds()
			for _, p := range page.Holds {
				if !yield(paymentFrom(p), nil) {
					return
				}
			}
		}
	}
}
