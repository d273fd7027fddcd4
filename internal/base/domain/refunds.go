package domain

import (
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

const (
	// RefundWithin is for how long a sale can be refunded, from the time in its id.
	RefundWithin = 400 * 24 * time.Hour
	// MaxListedRefunds is how many of its refunds a total names.
	MaxListedRefunds = 16
)

// A Sale is what a door has found of the payment that a refund names.
type Sale struct {
	// Posted is its credits, and its debits of the refund's accounts. It is empty if there is nothing that this refund may give back.
	Posted []Leg
	// Recounts are for the payers of a sale from version 1.
	Recounts []Recount
	// Held is the time in the id of the hold that it drew on, or zero. Its fees may be those of that time.
	Held IDTime
}

// A Recount is what a payer's postings show that it has been given back.
type Recount struct {
	Account AccountID
	Total   Refunded
}

func (s *Sale) Fields(c *codec.Coder) {
	codec.Slice(c, &s.Posted)
	if c.Version >= version.Third {
		codec.Slice(c, &s.Recounts)
		codec.Uint(c, &s.Held)
	}
}

func (r *Recount) Fields(c *codec.Coder) {
	codec.Uint(c, &r.Account)
	r.Total.Fields(c)
}

// Recounted returns a payer's recount, or nil.
func (s *Sale) Recounted(account AccountID) *Refunded {
	if i := slices.IndexFunc(s.Recounts, func(r Recount) bool { return r.Account == account }); i >= 0 {
		return &s.Recounts[i].Total
	}
	return nil
}

// ReversedBy reports whether each of a refund's debits is of an account that the sale paid, and each credit is to one that it charged.
func (s *Sale) ReversedBy(refund []Leg) bool {
	for _, leg := range refund {
		opposite := func(l Leg) bool {
			return l.Account == leg.Account && l.Currency == leg.Currency && l.Debit() != leg.Debit()
		}
		if !slices.ContainsFunc(s.Posted, opposite) {
			return false
		}
	}
	return true
}

// Charged returns what the sale took from one of its payers.
func (s *Sale) Charged(account AccountID) int64 {
	return -s.Posted[slices.IndexFunc(s.Posted, func(l Leg) bool { return l.Account == account })].Amount
}

// Refunded is what one of a sale's payers has been given back.
type Refunded struct {
	// Invariant (refunds): the two together are at most what the sale charged.
	Committed, Reserved int64

	Count  uint64   // of the refunds that have committed
	Latest []Refund // oldest first
}

// Include takes a recount, which may be nil, in place of what has committed, if it has found more.
// An old recount is as good as a new one: every refund since has included it first.
func (r *Refunded) Include(recount *Refunded) {
	if recount != nil && recount.Committed > r.Committed {
		*r = Refunded{Committed: recount.Committed, Reserved: r.Reserved, Count: recount.Count, Latest: recount.Latest}
	}
}

// A Refund is one credit to a sale's payer.
type Refund struct {
	ID     PaymentID
	Amount int64
}

func (r *Refunded) Fields(c *codec.Coder) {
	codec.Int(c, &r.Committed)
	codec.Int(c, &r.Reserved)
	codec.Uint(c, &r.Count)
	codec.Slice(c, &r.Latest)
}

func (r *Refund) Fields(c *codec.Coder) {
	r.ID.Fields(c)
	codec.Int(c, &r.Amount)
}

// Repays reports whether a posting is a credit of one of a sale's refunds.
func (p *Posting) Repays(sale PaymentID) bool {
	return p.Amount > 0 && p.Remittance.Refund() && p.Remittance.Purpose().Refunds.Same(sale)
}
