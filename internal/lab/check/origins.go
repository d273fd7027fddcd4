package check

import (
	"cmp"
	"math"
	"slices"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
	"google.golang.org/protobuf/proto"
)

// An origin is a payment that others name: a sale that they refund, or a hold that they draw on.
type origin struct {
	terms        terms // without legs if the history does not show them
	posted       []*pb.Leg
	committed    bool
	aborted      bool
	abortedBy    instant
	endedAsDrawn bool
	// agreedFrom is the earliest that every party but its proposer can have said yes.
	agreedFrom instant

	refunds, draws []relative // that have committed
	// mayBeDrawn is how much its draws may have taken. A raise takes everything.
	mayBeDrawn sum
}

type relative struct {
	id     paymentID
	terms  terms
	from   instant // when it was first sent
	by     instant
	silent []terminal
}

// takesFromHold reports whether the terms draw on a hold, and do not raise it. They may then have the hold's yeses.
func (t terms) takesFromHold() bool { return t.GetDrawsOn() != nil && t.captureWithin() == 0 }

func (s *setup) noteOrigin(e *event) {
	t := e.Request.GetPay().GetTerms()
	if named := cmp.Or(t.GetRefunds(), t.GetDrawsOn()); named != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.origins[newPaymentID(named, e.Terminal)] = new(origin)
	}
}

// noteKin keeps what checkOrigins needs of a payment that is an origin, or names one.
func (s *setup) noteKin(p *payment, q *proposal) {
	own, named := s.origins[p.id], cmp.Or(q.GetRefunds(), q.GetDrawsOn())
	if own == nil && named == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := terms{proto.CloneOf(q.Terms), q.proposer}
	if own != nil {
		own.note(p, q, kept)
	}
	if named == nil {
		return
	}
	o := s.origins[newPaymentID(named, q.proposer)]
	switch {
	case q.DrawsOn != nil && q.captureWithin() != 0:
		o.mayBeDrawn = o.mayBeDrawn.plus(sumOf(math.MaxInt64))
	case q.DrawsOn != nil && p.abortedBy == never:
		o.mayBeDrawn = o.mayBeDrawn.plus(sumOf(q.held()))
	}
	if p.committedBy == never {
		return
	}
	if r := (relative{p.id, kept, q.from, p.committedBy, p.silentVoters(q)}); q.Refunds != nil {
		o.refunds = append(o.refunds, r)
	} else if q.takesFromHold() {
		o.draws = append(o.draws, r)
	}
}

func (o *origin) note(p *payment, q *proposal, kept terms) {
	o.terms = kept
	o.posted = p.posted(&proposal{terms: kept})
	o.committed = p.committedBy != never
	o.aborted = p.abortedBy != never
	o.abortedBy = p.abortedBy
	o.endedAsDrawn = slices.ContainsFunc(p.events, func(e *event) bool { return e.told().GetReason() == pb.Code_CODE_DRAWN })
	o.agreedFrom = p.authorisedFrom(q)
}

func (w *worker) checkOrigins() {
	for id, o := range w.setup.origins {
		w.checkRefunds(id, o)
		w.checkDraws(id, o)
	}
}

// checkRefunds checks that a sale's refunds go back to who paid, from who was paid, and in all do not exceed it.
func (w *worker) checkRefunds(id paymentID, sale *origin) {
	moved, back := map[uint64]int64{}, map[uint64]sum{}
	for _, l := range sale.posted {
		moved[l.Account] = l.Amount
	}
	for _, refund := range sale.refunds {
		for _, l := range refund.terms.Legs {
			back[l.Account] = back[l.Account].plus(sumOf(l.Amount))
			reverses := cmp.Compare(l.Amount, 0) == cmp.Compare(0, moved[l.Account])
			if sale.aborted || !reverses || l.Amount > 0 && sumOf(-moved[l.Account]).less(back[l.Account]) {
				w.report.breach(Refunded, id, nil, "%v refunds it with %d for account %d, which is more than it has left to give back", refund.id, l.Amount, l.Account)
				return
			}
		}
	}
}

// checkDraws checks that a hold's draws do not exceed it, and that one which lacks a yes pays only what the hold's yeses agreed to.
func (w *worker) checkDraws(id paymentID, hold *origin) {
	held, drawn := sumOf(hold.terms.held()), sum{}
	for _, draw := range hold.draws {
		drawn = drawn.plus(sumOf(draw.terms.held()))
		if hold.aborted && hold.abortedBy < draw.from {
			w.report.breach(Drawn, id, nil, "it had ended by %v, and %v drew on it later", hold.abortedBy, draw.id)
		}
		if len(draw.silent) > 0 && !hold.covers(draw) {
			w.report.breach(EveryYes, draw.id, nil, "committed by %v, without a yes from %v to it or to its hold", draw.by, draw.silent)
		}
	}
	switch {
	case held.less(drawn), hold.committed && len(hold.draws) > 0:
		w.report.breach(Drawn, id, nil, "its %d draws took more than it had for them", len(hold.draws))
	case hold.endedAsDrawn && hold.mayBeDrawn.less(held):
		w.report.breach(Drawn, id, nil, "it ended as drawn, though it had money left")
	}
}

func (o *origin) covers(draw relative) bool {
	strange := func(l *pb.Leg) bool {
		return !slices.ContainsFunc(o.terms.GetLegs(), func(h *pb.Leg) bool { return h.Account == l.Account && (h.Amount < 0) == (l.Amount < 0) })
	}
	unasked := func(voter terminal) bool { return !slices.Contains(o.terms.voters(), voter) }
	return o.agreedFrom <= draw.by && !slices.ContainsFunc(draw.terms.Legs, strange) && !slices.ContainsFunc(draw.silent, unasked)
}
