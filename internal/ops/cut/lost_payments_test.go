package cut_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/base/version"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/rows"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

// This follows the advice on a restore in docs/restore.md.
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
	expectLost(t, c.Call(short))
	expect(c, long, domain.Committed, domain.OK)
	expect(c, shardtest.Transfer(alice, 4, payer, payee, 5), domain.Committed, domain.OK)
	expect(c, spendsBoth, domain.Committed, domain.OK)
	expectLost(t, c.Call(short))
	for _, id := range []domain.AccountID{payer, payee, supplier} {
		if got, want := c.Shard(0).Ledger.Account(id), lost.Shard(0).Ledger.Account(id); got.Balance != want.Balance || got.Held != want.Held {
			t.Errorf("the account is %+v, and was %+v", got, want)
		}
	}
}

func TestACaptureThatARestoreLosesIsNotCalledAborted(t *testing.T) {
	const day = 24 * time.Hour
	lost, shop := shardtest.New(t, 2), domain.Terminal(2, 1)
	payer, payee := lost.Account(0, 1), lost.Account(0, 2)
	lost.Open(payer, shardtest.Euros(1, 100))
	lost.Open(payee, shardtest.Euros(2, 0))
	proposal := shardtest.Transfer(shop, 1, payer, payee, 5)
	pay := proposal.Request.(*call.Pay)
	pay.Terms.Legs[0].Signer = alice
	pay.Terms.CaptureWithin = day
	pay.Terms.VoteLater = true
	lost.Call(proposal)
	lost.Call(call.Call{Caller: alice, Request: &call.Vote{ID: pay.ID, Digest: pay.Terms.Digest(pay.ID), Yes: true}})
	backup := take(t, lost)
	capture := call.Call{Caller: shop, Request: &call.Vote{ID: pay.ID, Yes: true}}
	if p, ok := lost.Call(capture).(*domain.Payment); !ok || p.State != domain.Committed {
		t.Fatalf("the capture did not commit: %+v", p)
	}

	c := shardtest.Load(t, restore(t, backup, adopt(t, backup, 1)))
	c.Now.Wall += domain.WallTime(2 * day)
	c.Apply(0, shard.Entry{NewLeader: true})
	if problem := activate(c, 1); problem != nil {
		t.Fatal(problem)
	}
	if p, ok := c.Call(capture).(*domain.Payment); ok && p.State == domain.Aborted {
		t.Errorf("a payment that had committed is called aborted: %v", p.Reason)
	}
}

func expectLost(t *testing.T, answer call.Answer) {
	t.Helper()
	if p, ok := answer.(*domain.Problem); !ok || p.Reason != domain.Lost || !p.Unknown {
		t.Errorf("got %+v, want lost, with its fate unknown", answer)
	}
}

// eachVersion runs a test on a cluster in which alice has 100 in account 1, and member 2 has account 2.
// A restored backup of the first release stays at version 1 until its upgrade is finished.
func eachVersion(t *testing.T, test func(t *testing.T, lost *shardtest.Cluster, restored func(backup string) *shardtest.Cluster)) {
	for _, v := range []version.Number{version.First, version.Second} {
		t.Run("version "+v.String(), func(t *testing.T) {
			lost := shardtest.Load(t, []rows.Memory{{}, {}})
			lost.Version = v
			lost.SetLimits(domain.DefaultLimits().Shard)
			lost.Open(1, shardtest.Euros(1, 100))
			lost.Open(2, shardtest.Euros(2, 0))
			test(t, lost, func(backup string) *shardtest.Cluster {
				c := shardtest.Load(t, restore(t, backup, adopt(t, backup, 1)))
				c.Version = v
				if problem := activate(c, 1); problem != nil {
					t.Fatal(problem)
				}
				return c
			})
		})
	}
}

// outcomeOf makes a call, lets the links deliver, and makes it again.
func outcomeOf(c *shardtest.Cluster, k call.Call) call.Answer {
	c.Call(k)
	c.Flow()
	return c.Call(k)
}

func TestALostPaymentCannotBeCancelledAndNobodyIsAdvisedTo(t *testing.T) {
	eachVersion(t, func(t *testing.T, lost *shardtest.Cluster, restored func(string) *shardtest.Cluster) {
		c, transfer := restored(take(t, lost)), shardtest.Transfer(alice, 1, 1, 2, 5)
		id := transfer.Request.(*call.Pay).ID
		status := c.Call(call.Call{Caller: alice, Request: &call.Status{ID: id}}).(*domain.Problem)
		if status.Reason != domain.NotFound || strings.Contains(status.Message, "cancel") || !strings.Contains(status.Message, "send it again") {
			t.Errorf("its status is %+v", status)
		}
		expectLost(t, c.Call(call.Call{Caller: alice, Request: &call.Cancel{ID: id}}))
		if p, ok := outcomeOf(c, transfer).(*domain.Payment); !ok || p.State != domain.Committed {
			t.Errorf("made again, it is %+v", p)
		}
	})
}

func TestALostPaymentThatCannotBeMadeAgainIsNotCalledAborted(t *testing.T) {
	eachVersion(t, func(t *testing.T, lost *shardtest.Cluster, restored func(string) *shardtest.Cluster) {
		before, since := shardtest.Transfer(alice, 1, 1, 2, 500), shardtest.Transfer(alice, 2, 1, 2, 500)
		outcomeOf(lost, before)
		c := restored(take(t, lost))
		expectLost(t, outcomeOf(c, since))
		if p, ok := c.Call(before).(*domain.Payment); !ok || p.State != domain.Aborted {
			t.Errorf("an abort that the backup has is now %+v", p)
		}
		ask := func(k call.Call) string {
			id := k.Request.(*call.Pay).ID
			answer := c.Call(call.Call{Caller: domain.Terminal(9, 1), Request: &call.Status{ID: id}})
			return strings.ReplaceAll(answer.(*domain.Problem).Message, id.String(), "")
		}
		if present, absent := ask(since), ask(shardtest.Transfer(alice, 3, 1, 2, 5)); present != absent {
			t.Errorf("a stranger is told %q of a payment, and %q of none", present, absent)
		}
	})
}
