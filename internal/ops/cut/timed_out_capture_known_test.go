//go:build knownissue

// Known issue: restore-times-out-a-captured-authorisation

package cut_test

import (
	"testing"
	"time"

	"github.com/tollgate-clearing/tollgate/internal/base/call"
	"github.com/tollgate-clearing/tollgate/internal/base/domain"
	"github.com/tollgate-clearing/tollgate/internal/shard"
	"github.com/tollgate-clearing/tollgate/internal/shard/shardtest"
)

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
