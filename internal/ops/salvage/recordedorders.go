package salvage

import (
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
	all  []*listedOrder
	byID map[domain.PaymentID]*listedOrder
}

type listedOrder struct {
	call.RecordedOrder
	reference string
	hold      domain.PaymentID // from which it has the order, if it is a draw
	from      time.Time        // when it had the order, at the latest
	until     time.Time        // zero if it had it to the end
}

func (o *listedOrders) note(p *listedPayment) {
	order := o.byID[p.id.Unlabelled()]
	if order == nil {
		if !p.stands() || !p.terms.Remittance.Once() || len(p.terms.Credits()) == 0 {
			return
		}
		order = &listedOrder{RecordedOrder: call.RecordedOrder{ID: p.id, Account: p.terms.Credits()[0].Account},
			reference: p.terms.Remittance.Purpose().Reference, from: p.At}
		if p.terms.Remittance.Draw() {
			order.hold = p.terms.Remittance.Hold().Unlabelled()
		}
		if o.byID == nil {
			o.byID = map[domain.PaymentID]*listedOrder{}
		}
		o.byID[p.id.Unlabelled()] = order
		o.all = append(o.all, order)
	}
	switch p.State {
	case domain.Authorised.String():
	case domain.Committed.String():
		order.until = p.At.Add(p.terms.Remittance.Purpose().OnceWithin)
	default:
		order.until = p.At
	}
}

// isKinOf reports whether a later payment has the order from this one, or from this one's hold.
func (o *listedOrder) isKinOf(later *listedOrder) bool {
	return later.hold != domain.PaymentID{} && (later.hold == o.ID.Unlabelled() || later.hold == o.hold)
}

// ofOneHistory leaves out each that still had its order when another took it. The later one is of the later history.
func (o *listedOrders) ofOneHistory() (recorded []call.RecordedOrder) {
	type key struct {
		member    domain.MemberID
		account   domain.AccountID
		reference string
	}
	slices.SortStableFunc(o.all, func(a, b *listedOrder) int { return a.from.Compare(b.from) })
	takenAgain := map[key]*listedOrder{}
	for _, order := range slices.Backward(o.all) {
		k := key{order.ID.Member(), order.Account, order.reference}
		if next := takenAgain[k]; next != nil && !order.isKinOf(next) && (order.until.IsZero() || order.until.After(next.from)) {
			continue
		}
		takenAgain[k] = order
		recorded = append(recorded, order.RecordedOrder)
	}
	slices.Reverse(recorded)
	return recorded
}
