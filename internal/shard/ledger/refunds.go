package ledger

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// An account's shard keeps a total for each sale of which the account has been given something back.
// A sale that is never refunded has no row. Each new total pays for forgetting two whose time is over.

// refundOrder is a queue of the totals, oldest first, whose items are rows.
type refundOrder struct {
	first, next uint64
	// Invariant (refunds): no sale of this time, or an earlier one, is refunded again, since its total may be forgotten.
	// The clock alone would not do: a restore can take its milliseconds back.
	forgotten domain.IDTime
}

var refundOrderKey = rows.Globals.Key('Q')

func queuedKey(place uint64) []byte { return rows.Refunds.Key(0, place) }

func (o *refundOrder) Fields(c *codec.Coder) {
	codec.Uint(c, &o.first)
	codec.Uint(c, &o.next)
	codec.Uint(c, &o.forgotten)
}

// A Purchase is one payer's part in a sale.
type Purchase struct {
	Account domain.AccountID
	Sale    domain.PaymentID
}

func (p *Purchase) Fields(c *codec.Coder) {
	codec.Uint(c, &p.Account)
	p.Sale.Fields(c)
}

func (p *Purchase) key() []byte { return p.Sale.AppendKey(rows.Refunds.Key(uint64(p.Account))) }

// Refunded returns a purchase's total.
func (l *Ledger) Refunded(p Purchase) *domain.Refunded {
	total := new(domain.Refunded)
	l.dirty.Get(p.key(), total)
	return total
}

func (l *Ledger) tooOldToRefund(sale domain.PaymentID) bool {
	return sale.Time <= l.refunds.forgotten || l.Clock.Millis()-sale.Time.Millis() > domain.RefundWithin.Milliseconds()
}

// ReserveRefund sets an amount aside of what a purchase was charged. Any code but OK means that nothing changed.
func (l *Ledger) ReserveRefund(p Purchase, amount, charged int64) domain.Code {
	if l.tooOldToRefund(p.Sale) {
		return domain.NotRefundable
	}
	var total domain.Refunded
	known := l.dirty.Get(p.key(), &total)
	if amount > charged-total.Committed-total.Reserved {
		return domain.ExcessRefund
	}
	total.Reserved += amount
	l.dirty.Put(p.key(), &total)
	if !known {
		l.forgetOldRefunds()
		l.dirty.Put(queuedKey(l.refunds.next), &p)
		l.refunds.next++
		l.dirty.Put(refundOrderKey, &l.refunds)
	}
	return domain.OK
}

// EndRefund frees what a refund had reserved, and adds it to the total if the refund has committed.
func (l *Ledger) EndRefund(p Purchase, refund domain.Refund, committed bool) {
	total := l.Refunded(p)
	total.Reserved -= refund.Amount
	if committed {
		total.Committed += refund.Amount
		total.Count++
		total.Latest = append(total.Latest[max(len(total.Latest)+1-domain.MaxListedRefunds, 0):], refund)
	}
	l.dirty.Put(p.key(), total)
}

func (l *Ledger) forgetOldRefunds() {
	for range 2 {
		var oldest Purchase
		place := queuedKey(l.refunds.first)
		if !l.dirty.Get(place, &oldest) || !l.tooOldToRefund(oldest.Sale) {
			return
		}
		if l.Refunded(oldest).Reserved != 0 && l.find(oldest.Account) != nil { // one that a split has given away is finished elsewhere
			return
		}
		l.dirty.Delete(oldest.key())
		l.dirty.Delete(place)
		l.refunds.first++
		l.refunds.forgotten = max(l.refunds.forgotten, oldest.Sale.Time)
	}
}
