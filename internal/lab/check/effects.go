package check

import (
	"slices"
	"sync"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// A leg is a change to a balance at some moment between from and by. If by is
// never, it may not have happened at all.
type leg struct {
	account  uint64
	amount   int64
	from, by instant
}

// A paymentWrite is a payment's write to a resource: through a fence, or by a
// debit without one of an account that was leased at some time.
type paymentWrite struct {
	resource  resourceID
	id        paymentID
	writer    terminal
	token     uint64
	unfenced  bool
	from      instant        // the earliest that it can have been prepared
	by        instant        // when it was known to have committed; never if it was not
	committed *fencedPayment // nil unless it is fenced and committed
}

// A fencedPayment is a committed payment whose legs wait for its leases to be
// checked. It had landed on every shard when any of its leases was succeeded,
// which may be long before anyone was told.
type fencedPayment struct {
	legs []leg   // without their times
	from instant // the earliest that it can have committed

	mu sync.Mutex
	by instant
}

func (f *fencedPayment) landedBy(t instant) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.by = min(f.by, t)
}

// post passes on the effects of a proposal that had committed by the given
// time, or that may have committed if that is never.
func (w *worker) post(p *payment, q *proposal, by instant) {
	from := min(max(p.commitFrom(q), p.pendingAt), by)
	if by == never {
		w.postLegs(p.posted(q), from, never)
		return
	}
	for _, l := range q.GetLegs() {
		if l.Amount < 0 && w.setup.leased[l.Account] && q.fence(l.Account) == nil {
			w.postWrite(paymentWrite{
				resource: resourceID{account: l.Account}, id: p.id, writer: q.signer(l), unfenced: true,
				from: p.preparedFrom(q, q.signer(l)), by: by,
			})
		}
	}
	if len(q.GetFences()) == 0 {
		w.postLegs(p.posted(q), from, by)
		return
	}
	committed := &fencedPayment{from: from, by: by}
	for _, l := range q.Legs {
		committed.legs = append(committed.legs, leg{account: l.Account, amount: l.Amount})
	}
	w.fenced = append(w.fenced, committed)
	for _, f := range q.Fences {
		w.postWrite(paymentWrite{
			resource: q.resource(f), id: p.id, writer: q.holder(f), token: f.Token,
			from: p.preparedFrom(q, q.holder(f)), by: by, committed: committed,
		})
	}
}

// postPossible passes on the legs of every proposal that may have committed.
func (w *worker) postPossible(p *payment) {
	for i := range p.proposals {
		if q := &p.proposals[i]; len(p.accepted) == 0 || slices.ContainsFunc(p.accepted, q.same) {
			w.post(p, q, never)
		}
	}
}

// postRejectedFences passes on the fences of a payment that did not commit, so
// that stale ones are counted as sent.
func (w *worker) postRejectedFences(p *payment) {
	if p.committedBy != never {
		return
	}
	for _, e := range p.events {
		if pay := e.Request.GetPay(); pay != nil {
			t := terms{pay.Terms, e.Terminal}
			for _, f := range t.GetFences() {
				w.postWrite(paymentWrite{resource: t.resource(f), id: p.id, writer: t.holder(f), token: f.Token, from: e.Start, by: never})
			}
			return
		}
	}
}

func (w *worker) postFencedPayments() {
	for _, f := range w.fenced {
		for _, l := range f.legs {
			w.legs.put(w, l.account, leg{l.account, l.amount, f.from, max(f.from, f.by)})
		}
	}
	w.fenced = nil
}

func (w *worker) postWrite(write paymentWrite) {
	pile := &w.writes[hash(write.resource)%parts]
	*pile = append(*pile, write)
}

func (w *worker) postLegs(legs []*pb.Leg, from, by instant) {
	for _, l := range legs {
		w.legs.put(w, l.Account, leg{l.Account, l.Amount, from, by})
	}
}
