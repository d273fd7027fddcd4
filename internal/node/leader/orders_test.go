package leader

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

func TestATillWhoseOrdersAllCommitNeverLacksADeposit(t *testing.T) {
	r := newRig()
	r.Limits.Budget = domain.DefaultLimits().Budget
	for n := range uint64(2000) {
		order := shardtest.Transfer(honest, n, 2, 1, 1)
		order.Request.(*call.Pay).Terms.Remittance = domain.Purpose{Reference: fmt.Sprint(n), OnceWithin: time.Hour}.Remittance()
		tag := r.ask(order, time.Second)
		r.pass(5 * time.Millisecond)
		if p, ok := r.answers[tag].(*domain.Payment); !ok || p.State != domain.Committed {
			t.Fatalf("order %d got %v", n, r.answers[tag])
		}
	}
}

func TestAnAbortIsToldOnlyWhenItsOrderOrItsRefundIsFree(t *testing.T) {
	accounts := &shardtest.Cluster{Topology: domain.NewTopology([]domain.ShardID{0, 1, 2})}
	from, to := accounts.Account(2, 1), accounts.Account(1, 1)
	for name, test := range map[string]struct {
		purpose domain.Purpose
		awaited domain.ShardID // or none
	}{
		"a plain payment": {},
		"an order":        {domain.Purpose{Reference: "7", OnceWithin: time.Hour}, 1},
		"a refund":        {domain.Purpose{Refunds: &domain.PaymentID{Time: 1, Maker: honest, Anchor: to}}, 2},
	} {
		r := newRig()
		r.Leader = New(r.Config, shard.Load(0, accounts.Topology, rows.Memory{}), 1)
		proposal := shardtest.Transfer(honest, 1, from, to, 1)
		pay := proposal.Request.(*call.Pay)
		pay.ID.Anchor = accounts.Account(0, 1)
		pay.Terms.Remittance = test.purpose.Remittance()
		pay.Sale = new(domain.Sale)
		r.ask(proposal, time.Second)
		r.passInSteps(10 * time.Millisecond)
		void := r.ask(call.Call{Caller: honest, Request: &call.Cancel{ID: pay.ID}}, time.Second)
		r.passInSteps(10 * time.Millisecond)
		if test.awaited != 0 {
			if r.answers[void] != nil {
				t.Errorf("%s: before shard %d has heard, the answer is %+v", name, test.awaited, r.answers[void])
			}
			r.acknowledge(test.awaited, r.shard.Ends.Last(test.awaited))
		}
		if p, told := r.answers[void].(*domain.Payment); !told || p.Reason != domain.Cancelled {
			t.Errorf("%s: the answer is %+v", name, r.answers[void])
		}
	}
}
