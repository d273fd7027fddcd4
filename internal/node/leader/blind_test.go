package leader

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// The sale has committed, and this leader has not heard that the shop's shard or the fee's has applied that. An earlier one may have.
func TestABlindLookUpWaitsOnlyForTheShardOfItsOwnAccount(t *testing.T) {
	c := shardtest.New(t, 3)
	payer, shop, fees, stranger := c.Account(0, 1), c.Account(1, 1), c.Account(2, 1), domain.Terminal(999, 1)
	for _, account := range []domain.AccountID{payer, shop, fees} {
		c.Open(account, shardtest.Euros(honest.Member(), 100))
	}
	c.KnowsAccounts = true
	sale := shardtest.Transfer(honest, 1, payer, shop, 1)
	pay := sale.Request.(*call.Pay)
	pay.Terms.Legs[0].Amount--
	pay.Terms.Legs = append(pay.Terms.Legs, domain.Leg{Account: fees, Amount: 1, Currency: pay.Terms.Legs[0].Currency})
	if p := c.Call(sale).(*domain.Payment); p.State != domain.Committed {
		t.Fatalf("the sale is %+v", p)
	}

	r := newRig()
	r.Leader = New(r.Config, shard.Load(0, c.Topology, c.Rows()[0]), 1)
	lookUp := func(blind bool) call.Answer {
		tag := r.ask(call.Call{Caller: stranger, Request: &call.Status{ID: pay.ID, Detail: true, Via: shop, Blind: blind}}, time.Second)
		r.passInSteps(50 * time.Millisecond)
		return r.answers[tag]
	}
	if answer := lookUp(true); answer != nil {
		t.Errorf("before the shop's shard has the sale, the answer is %+v", answer)
	}
	r.acknowledge(1, r.shard.Ends.Last(1))
	if p, found := lookUp(true).(*domain.Payment); !found || p.State != domain.Committed || len(p.Detail.Terms.Legs) != 3 {
		t.Errorf("once the shop's shard has it, the sale is %+v", p)
	}
	if answer := lookUp(false); answer != nil {
		t.Errorf("a payee was told %+v before the fee's shard had it", answer)
	}
}
