package router

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
)

func TestARecountThatRanOutOfTimeGoesOnWhereItStopped(t *testing.T) {
	r := newRig(t)
	r.meshes[2].Raise(version.Third)
	r.elect(2, 1)
	var answer call.Answer
	read := func() {
		r.Submit(call.Call{Caller: alice, Request: &call.GetRefunded{OnAccount: call.OnAccount{Account: 1}, Sale: domain.PaymentID{Time: 1, Maker: alice, Anchor: 1}, Recount: true}},
			func(a call.Answer, _ bool) { answer = a })
		r.run(tick)
		r.answer(2, len(r.asks)-1, new(domain.Refunded))
	}
	read()
	r.answer(2, 1, &domain.Postings{Postings: []domain.Posting{{Amount: 5}}, Cursor: 70, More: true})
	r.run(3 * time.Second)
	if _, refused := answer.(*domain.Problem); !refused {
		t.Fatalf("with half of the postings read, the answer is %+v", answer)
	}

	read()
	last := len(r.asks) - 1
	if asked := r.asks[last].Call.Request.(*call.Statement); asked.Cursor != 70 || asked.RefundsOf == nil {
		t.Errorf("the repeat asks for %+v", asked)
	}
	r.answer(2, last, &domain.Postings{Postings: []domain.Posting{{Amount: 2}}})
	if total, _ := answer.(*domain.Refunded); total == nil || total.Committed != 7 || total.Count != 2 || total.Latest[0].Amount != 2 {
		t.Errorf("the total is %+v", answer)
	}
}

// Version 3 stops at the sale's own posting, so it may add up too little.
func TestARecountFromVersion3IsNotUsedAfterTheUpgrade(t *testing.T) {
	r := newRig(t)
	r.meshes[2].Raise(version.Third)
	r.elect(2, 1)
	total := func(found ...domain.Posting) int64 {
		var answer call.Answer
		r.Submit(call.Call{Caller: alice, Request: &call.GetRefunded{OnAccount: call.OnAccount{Account: 1}, Sale: domain.PaymentID{Time: 1, Maker: alice, Anchor: 1}, Recount: true}},
			func(a call.Answer, _ bool) { answer = a })
		r.run(tick)
		r.answer(2, len(r.asks)-1, new(domain.Refunded))
		if answer == nil {
			r.answer(2, len(r.asks)-1, &domain.Postings{Postings: found})
		}
		return answer.(*domain.Refunded).Committed
	}
	total()
	r.meshes[2].Raise(version.Fourth)
	r.run(time.Second)
	if got := total(domain.Posting{Amount: 20}); got != 20 {
		t.Errorf("after the upgrade the total is %d", got)
	}
	if got := total(); got != 20 {
		t.Errorf("a recount of version 4 is not remembered: the total is %d", got)
	}
}
