package domain

import (
	"cmp"
	"encoding/binary"
	"time"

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
	// OnceWithin, unless it is zero, is for how long its member cannot pay the same reference to the same account again.
	OnceWithin time.Duration
}

// One of these marks, and its field, may follow the others in a remittance. So other payments keep the bytes and digests of version 1.
const drawMark, onceMark = 1, 2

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
		encoded = codec.Append(append(encoded, drawMark), p.DrawsOn)
	}
	if p.OnceWithin != 0 {
		encoded = binary.AppendVarint(append(encoded, onceMark), int64(p.OnceWithin))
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
	for len(c.Buffer()) > 0 {
		var mark uint8
		codec.Uint(c, &mark)
		if mark == onceMark {
			codec.Int(c, &p.OnceWithin)
		} else {
			p.DrawsOn = new(PaymentID)
			p.DrawsOn.Fields(c)
		}
	}
	return p
}

// unlabelled leaves out the maker's number of the id that it names.
func (r Remittance) unlabelled() Remittance {
	p := r.Purpose()
	if named := cmp.Or(p.Refunds, p.DrawsOn); named != nil {
		*named = named.Unlabelled()
	}
	return p.Remittance()
}

// Refund reports whether the remittance names a sale. Like Draw, it decodes nothing, since every payment is asked.
func (r Remittance) Refund() bool { return len(r.ids()) > 1 && r.ids()[0] != 0 }

// Draw reports whether the remittance names a hold, and no sale.
func (r Remittance) Draw() bool { return r.marked(drawMark) }

// Hold returns the id that a draw names. It decodes nothing else, since each step of a draw asks.
func (r Remittance) Hold() (id PaymentID) {
	id.Fields(codec.Reader([]byte(r.ids()[2:])))
	return id
}

// Once reports whether its reference is to be paid only once.
func (r Remittance) Once() bool { return r.marked(onceMark) }

func (r Remittance) marked(mark byte) bool {
	return len(r.ids()) > 1 && r.ids()[0] == 0 && r.ids()[1] == mark
}

// Reference returns the purpose's.
func (r Remittance) Reference() string { return string(r[min(1, len(r)) : len(r)-len(r.ids())]) }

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
	case p.OnceWithin < 0 || p.OnceWithin > MaxOnceWithin:
		return Refuse(TooLarge, "the time for which a reference is paid once is out of range: give more than nothing, and at most %s", MaxOnceWithin)
	case p.OnceWithin != 0 && (p.Reference == "" || p.DrawsOn != nil || p.Refunds != nil):
		return Refuse(Malformed, "only a payment that has a reference, and is no refund or draw, can be paid once: give a reference, or leave the time out")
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
