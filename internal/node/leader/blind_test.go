package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// The sale has committed, and the shard of its credit has yet to say that it has applied that.
func TestABlindLookUpDoesNotWaitForASale(t *testing.T) {
	c := shardtest.New(t, 2)
	from, to, stranger := c.Account(0, 1), c.Account(1, 1), domain.Terminal(999, 1)
	c.Open(from, shardtest.Euros(honest.Member(), 100))
	c.Open(to, shardtest.Euros(honest.Member(), 0))
	c.KnowsAccounts = true
	sale := shardtest.Transfer(honest, 1, from, to, 1)
	if p := c.Call(sale).(*domain.Payment); p.State != domain.Committed {
		t.Fatalf("the sale is %+v", p)
	}
	id := sale.Request.(*call.Pay).ID
	absent := id
	absent.Key[15]++

	r := newRig()
	r.Leader = New(r.Config, shard.Load(0, c.Topology, c.Rows()[0]), 1)
	lookUp := func(caller domain.TerminalID, id domain.PaymentID, blind bool) call.Answer {
		tag := r.ask(call.Call{Caller: caller, Request: &call.Status{ID: id, Detail: true, Via: to, Blind: blind}}, time.Second)
		r.passInSteps(50 * time.Millisecond)
		return r.answers[tag]
	}
	for _, id := range []domain.PaymentID{id, absent} {
		if problem, refused := lookUp(stranger, id, true).(*domain.Problem); !refused || problem.Reason != domain.NotFound {
			t.Errorf("a stranger's look-up of %v got %+v", id, problem)
		}
	}
	if party, payee := lookUp(honest, id, true), lookUp(stranger, id, false); party != nil || payee != nil {
		t.Errorf("a party and a payee did not wait for the shard: they got %+v and %+v", party, payee)
	}
	r.acknowledge(1, r.shard.Ends.Last(1))
	if p, found := lookUp(stranger, id, true).(*domain.Payment); !found || p.State != domain.Committed {
		t.Errorf("once it is applied, the sale is %+v", p)
	}
}
