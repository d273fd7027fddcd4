package door

import (
	"testing"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	pb "github.com/tollgate-clearing/tollgate/proto/tollgate/v1"
)

func TestAnOrdersAbortedPaymentIsGivenOnlyIfItStillHasTheOrder(t *testing.T) {
	r := newRig(t)
	hold, raise := &domain.PaymentID{Time: 1, Maker: alice.Terminal, Anchor: 1}, &domain.PaymentID{Time: 2, Maker: alice.Terminal, Anchor: 1}
	for name, test := range map[string]struct {
		then call.Answer
		want uint64
	}{
		"voided":       {domain.Refuse(domain.NotFound, "it is free"), 0},
		"paid in part": {hold, 1},
		"raised":       {raise, 2},
	} {
		holder := call.Answer(hold)
		r.backend.answerWith(func(c call.Call) call.Answer {
			status, asked := c.Request.(*call.Status)
			switch {
			case !asked:
				return holder
			case status.ID == *raise:
				return payment(*raise, domain.Authorised)
			}
			holder = test.then
			return payment(*hold, domain.Aborted)
		})
		got, err := pb.NewClearingClient(r.dial(alice)).GetOrder(t.Context(), &pb.GetOrderRequest{Account: 1, Reference: "7"})
		if got.GetId().GetTime() != test.want {
			t.Errorf("of a hold that is %s meanwhile, got %v and %v", name, got, err)
		}
	}
}
