package domain

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/printable"
)

// A Remittance is what a payment says that it is for. Each of its postings carries a copy.
// It is the encoding of a Purpose, and empty for none, so that a payment without one carries next to nothing.
type Remittance string

// A Purpose says which order, sale or hold a payment belongs to.
type Purpose struct {
	Reference string
	Refunds   *PaymentID // the payment that this one gives back, in whole or in part
	DrawsOn   *PaymentID // the hold that its debit comes out of
}

// Fields leaves out DrawsOn, which follows in a remittance only if there is one. So other payments keep the bytes and digests of version 1.
func (p *Purpose) Fields(c *codec.Coder) {
	c.String(&p.Reference)
	codec.Optional(c, &p.Refunds)
}

// Remittance returns the form in which the purpose travels.
func (p Purpose) Remittance() Remittance {
	if p == (Purpose{}) {
		return ""
	}
	encoded := codec.Append(nil, new(p))
	if p.DrawsOn != nil {
		encoded = codec.Append(encoded, p.DrawsOn)
	}
	return Remittance(encoded)
}

// Purpose returns what the remittance says.
func (r Remittance) Purpose() Purpose {
	if r == "" {
		return Purpose{}
	}
	var p Purpose
	c := codec.Reader([]byte(r))
	p.Fields(c)
	if len(c.Buffer()) > 0 {
		p.DrawsOn = new(PaymentID)
		p.DrawsOn.Fields(c)
	}
	return p
}

// Refund reports whether the remittance names a sale. Like Draw, it decodes nothing, since every payment is asked.
func (r Remittance) Refund() bool { return len(r.ids()) > 1 && r.ids()[0] != 0 }

// Draw reports whether the remittance names a hold, and no sale.
func (r Remittance) Draw() bool { return len(r.ids()) > 1 && r.ids()[0] == 0 }

// ids returns what follows the reference, whose length takes one byte.
func (r Remittance) ids() Remittance {
	if r == "" {
		return ""
	}
	return r[min(1+int(r[0]), len(r)):]
}

func (id *PaymentID) whole() bool {
	return id.Member() != 0 && id.Maker.Number() != 0 && id.Anchor != 0 && id.Time != 0
}

func (r Remittance) check() *Problem {
	p := r.Purpose()
	switch {
	case p.Refunds != nil && !p.Refunds.whole():
		return Refuse(Malformed, "the refunded payment's id is not whole: give its proposer, anchor, time and key")
	case p.DrawsOn != nil && !p.DrawsOn.whole():
		return Refuse(Malformed, "the hold's id is not whole: give its proposer, anchor, time and key")
	case p.DrawsOn != nil && p.Refunds != nil:
		return Refuse(Malformed, "a refund cannot draw on a hold: leave one of the two ids out")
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
