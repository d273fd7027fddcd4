package check

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

// captureWithin is zero unless the terms are those of an authorisation.
func (t terms) captureWithin() time.Duration {
	return time.Duration(t.GetCaptureWithinMs()) * time.Millisecond
}

// held returns the amount of the first debit, which is an authorisation's only one.
func (t terms) held() int64 {
	for _, l := range t.GetLegs() {
		if l.Amount < 0 {
			return -l.Amount
		}
	}
	return 0
}

// posted returns the legs that a payment moves. What a capture leaves comes off the debit and the first credit.
// If the history does not show how much was captured, they are the most that it can have been.
func (p *payment) posted(q *proposal) []*pb.Leg {
	if p.captured == 0 {
		return q.GetLegs()
	}
	legs, left := proto.CloneOf(q.Terms).Legs, q.held()-p.captured
	if i := slices.IndexFunc(legs, func(l *pb.Leg) bool { return l.Amount > 0 }); i >= 0 {
		legs[i].Amount -= left
	}
	if i := slices.IndexFunc(q.Legs, func(l *pb.Leg) bool { return l.Amount < 0 }); i >= 0 {
		legs[i].Amount += left
	}
	return legs
}

// authorisedFrom returns the earliest that every party but the proposer can have said yes.
func (p *payment) authorisedFrom(q *proposal) instant {
	from := q.from
	for _, voter := range q.voters() {
		if !slices.Contains(q.senders, voter) {
			from = max(from, p.yesFrom(q, voter))
		}
	}
	return from
}

// checkBinding checks that a payment was authorised only with every other yes, and that only its payee or its time then ended it.
func (w *worker) checkBinding(p *payment, q *proposal) {
	if p.authorisedBy == never {
		return
	}
	from := p.authorisedFrom(q)
	if p.authorisedBy < from {
		w.paymentBreach(EveryYes, p, "authorised by %v, without a yes to these terms that could count", p.authorisedBy)
		return
	}
	for _, e := range p.events {
		switch told := e.told(); {
		case told.GetState() == pb.State_STATE_PENDING && e.Request != nil && e.Start > p.authorisedBy:
			w.paymentBreach(Remembered, p, "it was authorised by %v, and a request sent at %v was told pending", p.authorisedBy, e.Start)
		case told.GetState() != pb.State_STATE_ABORTED || told.Reason == pb.Code_CODE_CANCELLED:
			continue
		case told.Reason == pb.Code_CODE_DECLINED && told.GetCulprit().GetMember() == p.id.member:
			continue
		case told.Reason == pb.Code_CODE_DRAWN && w.setup.origins[p.id] != nil: // checkDraws judges it
			continue
		case told.Reason != pb.Code_CODE_TIMED_OUT:
			w.paymentBreach(Binding, p, "authorised by %v, and then aborted as %v", p.authorisedBy, told.Reason)
		case e.End.Sub(from) < lessDrift(q.captureWithin()):
			w.paymentBreach(Binding, p, "timed out by %v, though it cannot have been authorised before %v", e.End, from)
		default:
			continue
		}
		return
	}
}

// checkCapture checks that a committed authorisation took an amount that its payee asked for and could have, and that nobody was told otherwise.
func (w *worker) checkCapture(p *payment, q *proposal) {
	if q.captureWithin() == 0 {
		if p.captured != 0 {
			w.paymentBreach(Captured, p, "captured for %d, though it is no authorisation", p.captured)
		}
		return
	}
	asks := func(e *event) (amount int64, ok bool) {
		vote := e.Request.GetVote()
		return cmp.Or(vote.GetAmount(), q.held()), vote.GetYes() && !vote.ForMember && (q.standsIn(e) || slices.Contains(q.senders, e.Terminal))
	}
	askedAt := p.firstSent(func(e *event) bool {
		amount, ok := asks(e)
		return ok && amount == p.captured
	})
	stillCredit := func(before, after *pb.Leg) bool { return before.Amount < 0 || after.Amount > 0 }
	if p.committedBy < askedAt || p.captured > q.held() || !slices.EqualFunc(q.GetLegs(), p.posted(q), stillCredit) {
		w.paymentBreach(Captured, p, "captured for %d, which its payee did not ask for or could not have", p.captured)
		return
	}
	for _, e := range p.events {
		told := e.told()
		amount, ok := asks(e)
		if told.GetState() == pb.State_STATE_COMMITTED && (told.Captured != p.captured || ok && q.standsIn(e) && amount != p.captured) {
			w.paymentBreach(Captured, p, "captured for %d, and %v was given to believe otherwise", p.captured, e.Terminal)
			return
		}
	}
}
