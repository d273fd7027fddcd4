//go:build linux

package main

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate-clearing/tollgate/client"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func (p *payment) isHold() bool  { return p.terms.GetCaptureWithinMs() != 0 }
func (p *payment) isRaise() bool { return p.hold != nil && p.isHold() }

// isFurtherCapture reports whether a payment rests on the votes of the authorisation that it draws on.
func (p *payment) isFurtherCapture() bool {
	return p.hold != nil && !p.isHold() && len(p.hold.terms.Legs) > 1
}

// mayBeAuthorisedFrom returns the earliest that a hold can have been authorised, whether or not anyone was told.
func (p *payment) mayBeAuthorisedFrom() (from Time) {
	if p.outcome.GetState() == aborted && p.authorisedBy == never &&
		!p.abortedAs(pb.Code_CODE_TIMED_OUT, pb.Code_CODE_CANCELLED, pb.Code_CODE_DECLINED, pb.Code_CODE_DRAWN) {
		return never
	}
	for _, at := range p.yes {
		from = max(from, at)
	}
	return from
}

// undrawn is what is left of a hold after all the draws that committed.
func (p *payment) undrawn() int64 {
	return p.debit() + sum(p.draws, p.payer(), func(d *payment) bool { return d.committed() && !d.isRaise() })
}

// standsUntil returns a time before which nothing can have ended a hold.
func (p *payment) standsUntil() Time {
	until := min(p.sent+millis(p.terms.CaptureWithinMs)-clockSlack, p.first(func(e *Event) bool {
		return isCancel(e) || p.standsIn(e) || isNo(e) && e.Who.Member == p.id.Proposer.Member
	}))
	for _, d := range p.draws {
		if d.isRaise() {
			until = min(until, d.mayBeAuthorisedFrom())
		} else if p.undrawn() == 0 {
			until = min(until, d.sent)
		}
	}
	return until
}

// mayBeDrawn reports whether a hold can have been used up or replaced by its end.
func (p *payment) mayBeDrawn() bool {
	return p.isHold() && (p.undrawn() == 0 || slices.ContainsFunc(p.draws, func(d *payment) bool { return d.isRaise() && d.mayBeAuthorisedFrom() < p.told }))
}

// mayBeUnheld reports whether a draw's hold can have ended, or had too little, before the draw's end.
func (p *payment) mayBeUnheld() bool {
	h := p.hold
	if h == nil || h.authorisedBy > p.sent || h.standsUntil() < p.told {
		return true
	}
	taken := -sum(h.draws, h.payer(), func(d *payment) bool {
		// One that was not held either took nothing, unless it was pending when the hold ended.
		took := !d.abortedAs(pb.Code_CODE_NOT_HELD) || !d.isFurtherCapture() && h.standsUntil() < d.told
		return d != p && d.sent < p.told && (d.committed() || d.told > p.sent && took)
	})
	if p.isRaise() { // it needs only that something is left, and that no other draw is under way
		return taken >= h.debit() || slices.ContainsFunc(h.draws, func(d *payment) bool { return d != p && overlap(Span{d.sent, d.told}, Span{p.sent, p.told}) })
	}
	return taken+p.debit() > h.debit()
}

func sameLegs(a, b []*pb.Leg) bool {
	return slices.EqualFunc(a, b, func(x, y *pb.Leg) bool { return proto.Equal(x, y) })
}

func (c *checker) checkDraw(p *payment) {
	if p.isFurtherCapture() && p.outcome.GetState() == aborted {
		own := p.abortedAs(pb.Code_CODE_SUSPENDED, pb.Code_CODE_REVOKED) && p.outcome.Culprit.GetMember() == p.id.Proposer.Member
		c.expect(138, own || p.abortedAs(pb.Code_CODE_NOT_HELD), "a further capture was stopped as %v: %v", p.outcome, p.events)
	}
	if p.abortedAs(pb.Code_CODE_NOT_HELD) {
		c.expect(138, p.mayBeUnheld(), "its hold stood, and had enough: %v", p.events)
	}
	if p.terms.DrawsOn == nil || p.bound() == never {
		return
	}
	h := p.hold
	if !c.expect(138, h != nil && h.isHold() && h.id.Proposer.Member == p.id.Proposer.Member && h.payer() == p.payer() && h.mayBeAuthorisedFrom() < p.bound() && p.sent < h.told,
		"%v went through, with no hold to draw on: %v", p, p.events) || !p.isFurtherCapture() {
		return
	}
	mine, held := p.terms.Legs, h.terms.Legs
	c.expect(138, proto.Equal(mine[0].Signer, held[0].Signer) && mine[1].Account == held[1].Account && (len(mine) == 2 || sameLegs(mine[2:], held[2:])),
		"%v pays %v out of %v", p, p.terms, h.terms)
}

// checkHold looks at all of a hold's draws together.
func (c *checker) checkHold(h *payment) {
	if !h.isHold() {
		return
	}
	captures, fees, raises, firstCapture := 0, 0, 0, never
	for _, d := range h.draws {
		if d.isRaise() && d.bound() != never {
			raises++
			c.expect(138, !slices.ContainsFunc(h.draws, func(late *payment) bool { return late.sent > d.bound() && late.bound() != never }), "%v was drawn on after %v had replaced it", h, d)
		} else if d.isFurtherCapture() && d.committed() {
			captures, firstCapture = captures+1, min(firstCapture, d.sent)
			if len(d.terms.Legs) > 2 {
				fees++
			}
		}
	}
	if len(h.draws) > 0 {
		c.expect(138, h.undrawn() >= 0 && raises <= 1, "%v has %d left, and was replaced %d times, by %v", h, h.undrawn(), raises, h.draws)
		c.expect(138, captures == 0 || len(h.terms.Legs) == 2 || fees == 1, "the fee of %v was paid %d times, by %v", h, fees, h.draws)
		c.expect(138, raises == 0 || !h.abortedAs(pb.Code_CODE_CANCELLED, pb.Code_CODE_DECLINED, pb.Code_CODE_TIMED_OUT), "%v is %v, and was raised by %v", h, h.outcome, h.draws)
		c.expect(138, !slices.ContainsFunc(h.draws, func(d *payment) bool {
			return d.isRaise() && d.bound() != never && len(h.terms.Legs) > 2 && (len(d.terms.Legs) > 2) != (captures == 0)
		}), "%v had %d captures, and its raise repeats or drops its fee: %v", h, captures, h.draws)
		c.expect(65, !h.committed() || captures+raises == 0, "%v was captured, and also drawn on by %v", h, h.draws)
	}
	for _, e := range h.events {
		if h.standsIn(e) && e.code() == pb.Code_CODE_ID_REUSED && !h.committed() {
			c.expect(65, firstCapture < e.Got, "nothing had been captured, but %v", e)
		}
	}
}

func (c *checker) checkHoldList(l *Listing) {
	listed := map[*payment]int{}
	for _, item := range l.Items {
		id, err := client.ParsePaymentID(item)
		must(err)
		listed[c.payments[keyOf(id.Proto())]]++
	}
	for _, p := range c.inOrder {
		if !p.isHold() {
			continue
		}
		n := listed[p]
		delete(listed, p)
		if n == 0 && (p.authorisedBy > l.Start || p.told < l.Start) {
			continue
		}
		party := slices.ContainsFunc(parties(p.terms), func(t terminal) bool { return t.Member == l.Who.Member })
		due, allowed := party && p.standsUntil() > l.End, party && p.mayBeAuthorisedFrom() < l.End && p.told > l.Start
		c.expect(139, n == 0 && !due || n == 1 && allowed, "%v listed its holds from %s to %s, and %v is there %d times: %v", l.Who, seconds(l.Start), seconds(l.End), p, n, p.events)
	}
	c.expect(139, len(listed) == 0, "%v was given what is no hold: %v", l.Who, l.Items)
}
