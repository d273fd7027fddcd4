package salvage

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
)

// A list may have several histories: that of the cluster which is replaced, and those that an earlier restore gave up.
//
// Invariant (orders): two payments that had one order at the same time are of two histories, and are never both recorded.
// Otherwise: an order is paid; a restore undoes that; it is paid under a new id; a second restore lists both; both are made again.

// listedOrders are the payments that had a reference which is paid once, in the order of their first lines.
type listedOrders struct {
	all     []*listedOrder
	tenants map[domain.PaymentID]tenant
}

type listedOrder struct {
	call.RecordedOrder
	*tenure
}

// A tenure is the time for which a payment had an order. A hold shares it with its raises and its further captures.
type tenure struct {
	account   domain.AccountID
	reference string
	within    time.Duration
	holds     int       // that have not ended
	last      time.Time // the latest of their lines
	paid      bool
}

// A tenant is one of the payments that share a tenure.
type tenant struct {
	*tenure
	holding bool
}

// lastsBeyond goes by the shard's rule: an order that has had any money is kept for its time, even if its hold then aborts.
func (t *tenure) lastsBeyond(when time.Time) bool {
	return t.holds > 0 || t.last.After(when) || t.paid && t.last.Add(t.within).After(when)
}

func (o *listedOrders) note(p *listedPayment) {
	t, known := o.tenants[p.id.Unlabelled()]
	switch {
	case !known && (p.stands() || p.Drawn != 0): // the second is the end of a hold from before the point
		t = o.admit(p)
	case t.holding && p.State != domain.Authorised.String():
		t.holding = false
		t.holds--
	}
	if t.tenure == nil {
		return
	}
	o.tenants[p.id.Unlabelled()] = t
	t.paid = t.paid || p.State == domain.Committed.String() || p.Drawn != 0
	if p.At.After(t.last) {
		t.last = p.At
	}
}

// admit takes a payment's first line. It gives no tenure to one that neither has an order nor draws on a hold that does.
func (o *listedOrders) admit(p *listedPayment) (t tenant) {
	first := p.id.Unlabelled()
	if p.terms.Remittance.Draw() {
		first = p.terms.Remittance.Hold().Unlabelled()
	}
	t.tenure = o.tenants[first].tenure
	purpose := p.terms.Remittance.Purpose()
	if p.Order != nil {
		purpose = domain.Purpose{Reference: p.Order.Reference, OnceWithin: time.Duration(p.Order.OnceWithinMs) * time.Millisecond}
	}
	asks := purpose.OnceWithin != 0 && len(p.terms.Credits()) > 0
	if asks && t.tenure == nil {
		t.tenure = &tenure{account: p.terms.Credits()[0].Account, reference: purpose.Reference, within: purpose.OnceWithin}
		o.tenants[first] = t
	}
	if t.tenure != nil && p.State == domain.Authorised.String() {
		t.holding = true
		t.holds++
	}
	if asks || t.holding { // a raise takes its hold's order, though its own terms do not say so
		o.all = append(o.all, &listedOrder{call.RecordedOrder{ID: p.id, Account: t.account, From: domain.WallTime(p.At.UnixNano())}, t.tenure})
	}
	return t
}

// ofOneHistory leaves out each that still had its order when another took it. The later one is of the later history.
func (o *listedOrders) ofOneHistory() (recorded []call.RecordedOrder) {
	type key struct {
		member    domain.MemberID
		account   domain.AccountID
		reference string
	}
	slices.SortStableFunc(o.all, func(a, b *listedOrder) int { return cmp.Compare(a.From, b.From) })
	takenAgain := map[key]*listedOrder{}
	for _, order := range slices.Backward(o.all) {
		k := key{order.ID.Member(), order.Account, order.reference}
		if next := takenAgain[k]; next != nil && next.tenure != order.tenure && order.lastsBeyond(date(next.From)) {
			continue
		}
		takenAgain[k] = order
		recorded = append(recorded, order.RecordedOrder)
	}
	slices.Reverse(recorded)
	return recorded
}
