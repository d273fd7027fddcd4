package router

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestARefundNeedsItsSaleOnlyFromVersion2(t *testing.T) {
	for v, want := range map[version.Number]bool{version.First: false, version.Second: true} {
		r := newRig(t)
		r.meshes[2].Raise(v)
		r.elect(2, 1)
		refund := shardtest.Transfer(alice, 1, 1, 2, 5)
		refund.Request.(*call.Pay).Terms.Remittance = domain.Purpose{Refunds: &domain.PaymentID{Time: 1, Maker: alice, Anchor: 1}}.Remittance()
		r.Submit(refund, func(call.Answer, bool) {})
		r.run(tick)
		if _, looksUp := r.asks[0].Call.Request.(*call.Status); looksUp != want {
			t.Errorf("in version %v the first call is a %T", v, r.asks[0].Call.Request)
		}
	}
}
