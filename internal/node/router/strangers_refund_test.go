package router

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestAnotherMembersSaleIsLookedUpBlindUnlessTheRefundsAccountIsTheCallers(t *testing.T) {
	for account, blind := range map[call.Answer]bool{&domain.Account{ID: 1}: false, domain.NotYourAccount(1, alice.Member()): true} {
		r := newRig(t)
		for _, mesh := range r.meshes[1:] {
			mesh.Raise(version.This.Newest)
		}
		r.elect(2, 1)
		refund := shardtest.Transfer(alice, 1, 1, 2, 5)
		refund.Request.(*call.Pay).Terms.Remittance = domain.Purpose{Refunds: &domain.PaymentID{Time: 1, Maker: bob, Anchor: 1}}.Remittance()
		r.Submit(refund, func(call.Answer, bool) {})
		r.run(tick)
		if first, ok := r.asks[0].Call.Request.(*call.GetAccount); !ok || first.Account != 1 {
			t.Fatalf("the first call is %#v", r.asks[0].Call.Request)
		}
		r.answer(2, 0, account)
		if lookUp := r.asks[1].Call.Request.(*call.Status); lookUp.Blind != blind {
			t.Errorf("after %+v the look-up is %+v", account, lookUp)
		}
	}
}
