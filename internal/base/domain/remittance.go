package domain

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/printable"
)

// A Remittance is what a payment says that it is for. Each of its postings carries a copy.
// It is the encoding of a Purpose, and empty for none, so that a payment without one carries next to nothing.
type Remittance string

// A Purpose is the proposer's word, to which the voters agree. No shard checks it.
type Purpose struct {
	Reference string
	Refunds   *PaymentID // the payment that this one gives back, in whole or in part
}

func (p *Purpose) Fields(c *codec.Coder) {
	c.String(&p.Reference)
	codec.Optional(c, &p.Refunds)
}

// Remittance returns the form in which the purpose travels.
func (p Purpose) Remittance() Remittance {
	if p == (Purpose{}) {
		return ""
	}
	return Remittance(codec.Append(nil, new(p)))
}

// Purpose returns what the remittance says.
func (r Remittance) Purpose() Purpose {
	if r == "" {
		return Purpose{}
	}
	var p Purpose
	p.Fields(codec.Reader([]byte(r)))
	return p
}

func (r Remittance) check() *Problem {
	p := r.Purpose()
	if id := p.Refunds; id != nil && (id.Member() == 0 || id.Maker.Number() == 0 || id.Anchor == 0 || id.Time == 0) {
		return Refuse(Malformed, "the refunded payment's id is not whole: give its proposer, anchor, time and key")
	}
	return CheckReference(p.Reference)
}

// CheckReference refuses a reference that no payment can have.
func CheckReference(reference string) *Problem {
	switch {
	case len(reference) > MaxReference:
		return Refuse(TooLarge, "a reference of %d bytes: shorten it to %d", len(reference), MaxReference)
	case !printable.Writing(reference): // so references are safe in any message, log or screen
		return Refuse(Malformed, "the reference %q has a character that cannot be printed: use letters, digits, marks, symbols and spaces", reference)
	}
	return nil
}

func (r *Remittance) Fields(c *codec.Coder) { c.String((*string)(r)) }
