package ledger

import (
	"cmp"
	"math"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// An Order is a reference that a member is to pay only once to an account. It is that member's alone, so no stranger can use it up or learn of it.
type Order struct {
	Account   domain.AccountID
	Member    domain.MemberID
	Reference string
}

func (o *Order) Fields(c *codec.Coder) {
	codec.Uint(c, &o.Account)
	codec.Uint(c, &o.Member)
	c.String(&o.Reference)
}

// The key has a time that no sale has, where a Purchase's has its sale's.
func (o *Order) key() []byte {
	return append(rows.Expiring.Key(uint64(o.Account), math.MaxUint64, uint64(o.Member)), o.Reference...)
}

// An OrderRow says which payment has an order.
type OrderRow struct {
	Payment domain.PaymentID
	// Until is an orderTime. It is zero while the payment is open.
	Until int64
	// From version 3, a paid order has its time, and the Clock at its commit. They are for judging ids that a restore has lost.
	Within time.Duration
	Paid   domain.IDTime
}

func (r *OrderRow) Fields(c *codec.Coder) {
	r.Payment.Fields(c)
	codec.Int(c, &r.Until)
	if c.Version >= version.Third {
		codec.Int(c, &r.Within)
		codec.Uint(c, &r.Paid)
	}
}

// PaymentOf returns the payment that has an order: one that is open, or whose time since it was paid is not over.
func (l *Ledger) PaymentOf(o Order) (_ domain.PaymentID, found bool) {
	var row OrderRow
	found = l.dirty.Get(o.key(), &row) && (row.Until == 0 || l.orderTime() < row.Until)
	return row.Payment, found
}

// ClaimOrder gives an order to a payment. Any code but OK means that nothing changed.
func (l *Ledger) ClaimOrder(o Order, payment domain.PaymentID) domain.Code {
	if _, taken := l.PaymentOf(o); taken {
		return domain.DuplicateReference
	}
	l.PassOrder(o, payment)
	return domain.OK
}

// ClaimLostOrder is ClaimOrder for an id from before a restore, which may have committed then, and asks for so long a time.
// Neither the time that was lost nor the order in which payments are made again shows on the order's clock. So it is no
// duplicate of a paid order if their ids are that order's time apart, or if that time is over by the date.
//
// The order stays with the later id. So OK does not mean that this one has it.
func (l *Ledger) ClaimLostOrder(o Order, payment domain.PaymentID, within time.Duration) domain.Code {
	var row OrderRow
	if l.ClaimOrder(o, payment) == domain.OK {
		return domain.OK
	}
	l.dirty.Get(o.key(), &row)
	later, ends := payment.Time.Millis()-row.Payment.Time.Millis(), cmp.Or(row.Paid.Add(row.Within).Millis(), row.Until)
	switch {
	case row.Until == 0:
	case -later >= within.Milliseconds():
		return domain.OK
	case later >= cmp.Or(row.Within, within).Milliseconds(), l.Clock.Millis() > ends:
		l.PassOrder(o, payment)
		return domain.OK
	}
	return domain.DuplicateReference
}

// PassOrder gives an order to an open payment, whichever had it.
func (l *Ledger) PassOrder(o Order, payment domain.PaymentID) {
	l.dirty.Put(o.key(), &OrderRow{Payment: payment})
}

// FreeOrder follows the abort of the payment that claimed it.
func (l *Ledger) FreeOrder(o Order) { l.dirty.Delete(o.key()) }

// KeepOrder starts the time for which an order that has been paid cannot be paid again.
func (l *Ledger) KeepOrder(o Order, payment domain.PaymentID, within time.Duration) {
	until := l.orderTime() + within.Milliseconds() + 1
	l.dirty.Put(o.key(), &OrderRow{payment, until, within, l.Clock})
	enqueue(l, orderQueue, &PaidOrder{o, until}, l.forgetOrder)
}

// A PaidOrder is an item of the queue. By its time, the order may have been claimed again.
type PaidOrder struct {
	Order
	Until int64
}

func (p *PaidOrder) Fields(c *codec.Coder) {
	p.Order.Fields(c)
	codec.Int(c, &p.Until)
}

func (l *Ledger) forgetOrder(p *PaidOrder) bool {
	if l.orderTime() < p.Until {
		return false
	}
	if _, taken := l.PaymentOf(p.Order); !taken {
		l.FreeOrder(p.Order)
	}
	return true
}
