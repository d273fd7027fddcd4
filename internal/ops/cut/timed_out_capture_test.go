package cut_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// This follows step 6 of a restore in docs/deployment.md.
func TestALostCaptureWhoseTimeHasRunOutIsMadeGoodByANewPayment(t *testing.T) {
	const day = 24 * time.Hour
	lost, shop := shardtest.New(t, 2), domain.Terminal(2, 1)
	payer, payee, supplier := lost.Account(0, 1), lost.Account(0, 2), lost.Account(0, 3)
	lost.Open(payer, shardtest.Euros(1, 100))
	lost.Open(payee, shardtest.Euros(2, 0))
	lost.Open(supplier, shardtest.Euros(3, 0))
	expect := func(c *shardtest.Cluster, k call.Call, state domain.State, reason domain.Code) {
		t.Helper()
		answer := c.Call(k)
		if p, ok := answer.(*domain.Payment); !ok || p.State != state || p.Reason != reason {
			t.Fatalf("got %+v, want %v with the reason %v", answer, state, reason)
		}
	}
	authorise := func(n uint64, amount int64, within time.Duration) (capture call.Call) {
		proposal := shardtest.Transfer(shop, n, payer, payee, amount)
		pay := proposal.Request.(*call.Pay)
		pay.Terms.Legs[0].Signer = alice
		pay.Terms.CaptureWithin = within
		pay.Terms.VoteLater = true
		lost.Call(proposal)
		expect(lost, call.Call{Caller: alice, Request: &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}}, domain.Authorised, domain.OK)
		return call.Call{Caller: shop, Request: &call.Vote{ID: pay.ID, Yes: true}}
	}
	short, long := authorise(1, 5, day), authorise(2, 7, 3*day)
	backup := take(t, lost)
	spendsBoth := shardtest.Transfer(shop, 3, payee, supplier, 12)
	for _, k := range []call.Call{short, long, spendsBoth} {
		expect(lost, k, domain.Committed, domain.OK)
	}

	c := shardtest.Load(t, restore(t, backup, adopt(t, backup, 1)))
	c.Now.Wall += domain.WallTime(2 * day)
	c.Apply(0, shard.Entry{NewLeader: true})
	if problem := activate(c, 1); problem != nil {
		t.Fatal(problem)
	}
	expect(c, short, domain.Aborted, domain.TimedOut)
	expect(c, long, domain.Committed, domain.OK)
	expect(c, shardtest.Transfer(alice, 4, payer, payee, 5), domain.Committed, domain.OK)
	expect(c, spendsBoth, domain.Committed, domain.OK)
	expect(c, short, domain.Aborted, domain.TimedOut)
	for _, id := range []domain.AccountID{payer, payee, supplier} {
		if got, want := c.Shard(0).Ledger.Account(id), lost.Shard(0).Ledger.Account(id); got.Balance != want.Balance || got.Held != want.Held {
			t.Errorf("the account is %+v, and was %+v", got, want)
		}
	}
}
