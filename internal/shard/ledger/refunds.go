package ledger

import (
	"github.com/tollgate-clearing/tollgate/internal/base/codec"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
)

// An account's shard keeps a total for each sale of which the account has been given something back.
// So does a payee's, if it may give back only its share. A sale that is never refunded has no row.

// A Purchase is one account's part in a sale.
type Purchase struct {
	Account domain.AccountID
	Sale    domain.PaymentID
}

func (p *Purchase) Fields(c *codec.Coder) {
	codec.Uint(c, &p.Account)
	p.Sale.Fields(c)
}

func (p *Purchase) key() []byte { return p.Sale.AppendKey(rows.Expiring.Key(uint64(p.Account))) }

// Refunded returns a purchase's total.
func (l *Ledger) Refunded(p Purchase) *domain.Refunded {
	total := new(domain.Refunded)
	l.dirty.Get(p.key(), total)
	return total
}

func (l *Ledger) tooOldToRefund(sale domain.PaymentID) bool {
	return sale.Time <= l.expiring.forgotten || l.PastRefunding(sale.Time)
}

// ReserveRefund sets an amount aside of what a purchase was charged. Any code but OK means that nothing changed.
func (l *Ledger) ReserveRefund(p Purchase, amount, charged int64, recount *domain.Refunded) domain.Code {
	if l.tooOldToRefund(p.Sale) {
		return domain.NotRefundable
	}
	var total domain.Refunded
	known := l.dirty.Get(p.key(), &total)
	total.Include(recount)
	if amount > charged-total.Committed-total.Reserved {
		return domain.ExcessRefund
	}
	total.Reserved += amount
	l.dirty.Put(p.key(), &total)
	if !known {
		enqueue(l, refundQueue, &p, l.forgetRefunds)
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

// forgetRefunds forgets a total if its time is over, and reports whether it did.
func (l *Ledger) forgetRefunds(p *Purchase) bool {
	// What is reserved on an account that a split has given away is finished elsewhere.
	if !l.tooOldToRefund(p.Sale) || l.Refunded(*p).Reserved != 0 && l.find(p.Account) != nil {
		return false
	}
	l.dirty.Delete(p.key())
	l.expiring.forgotten = max(l.expiring.forgotten, p.Sale.Time)
	return true
}
